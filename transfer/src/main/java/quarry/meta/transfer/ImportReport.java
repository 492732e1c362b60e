package quarry.meta.transfer;

/**
 * What became of the rows. Each counts once.
 *
 * @param written objects that were stored; in a dry run, rows that are good
 * @param unchanged rows that were already stored exactly so
 * @param superseded rows that lost to a newer object or to another row for the same key, and old
 *     versions and delete markers
 * @param bad rows that could not be read
 */
public record ImportReport(long written, long unchanged, long superseded, long bad) {
  static final ImportReport EMPTY = new ImportReport(0, 0, 0, 0);

  ImportReport plus(ImportReport other) {
    return new ImportReport(
        written + other.written,
        unchanged + other.unchanged,
        superseded + other.superseded,
        bad + other.bad);
  }
}
