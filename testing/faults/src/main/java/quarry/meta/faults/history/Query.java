package quarry.meta.faults.history;

/**
 * What a listing asks for.
 *
 * @param after {@code startAfter} or, with a continuation token, the last name already listed
 */
public record Query(
    String bucket,
    String prefix,
    String delimiter,
    String after,
    int maxKeys,
    boolean fullRecords) {
  /** The {@code maxKeys} of a scan, whose pages are limited by their bytes. */
  public static final int SCAN = Integer.MAX_VALUE;

  public Query after(String name) {
    return new Query(bucket, prefix, delimiter, name, maxKeys, fullRecords);
  }
}
