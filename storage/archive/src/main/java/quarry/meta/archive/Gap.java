package quarry.meta.archive;

/** The entries after {@code from}, up to and including {@code to}, left the log unarchived. */
public record Gap(Point from, Point to) {
  @Override
  public String toString() {
    return "from " + from + " to " + to;
  }
}
