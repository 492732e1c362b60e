package quarry.meta.faults.history;

/** A row of totals. */
public record Usage(long objects, long bytes) {
  public Usage plus(Usage other) {
    return new Usage(objects + other.objects, bytes + other.bytes);
  }
}
