package quarry.meta.transfer;

/**
 * What became of the rows. Each counts once.
 *
 * @param written objects that were stored; in a dry run, rows that are good
 * @param removed delete markers that were applied; in a dry run, all that are current
 * @param unchanged rows that were already stored exactly so
 * @param superseded rows that lost to a newer object or to another row for the same key
 * @param unsettled rows that differ from what is stored, but could not safely replace it
 * @param bad rows that could not be read, or that the cluster cannot hold
 * @param oldVersions versions of objects that are not the latest, in buckets that keep none
 */
public record ImportReport(
    long written,
    long removed,
    long unchanged,
    long superseded,
    long unsettled,
    long bad,
    long oldVersions) {
  static final ImportReport EMPTY = new ImportReport(0, 0, 0, 0, 0, 0, 0);

  long rows() {
    return written + removed + unchanged + superseded + unsettled + bad + oldVersions;
  }

  ImportReport plus(ImportReport other) {
    return new ImportReport(
        written + other.written,
        removed + other.removed,
        unchanged + other.unchanged,
        superseded + other.superseded,
        unsettled + other.unsettled,
        bad + other.bad,
        oldVersions + other.oldVersions);
  }
}
