package quarry.meta.archive;

/**
 * An archive cannot give the moments between the two points. If entries are missing, they are those
 * after {@code from}, up to and including {@code to}.
 */
public record Gap(Point from, Point to) {
  @Override
  public String toString() {
    return "from " + from + " to " + to;
  }
}
