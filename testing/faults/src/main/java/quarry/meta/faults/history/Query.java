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
  public Query after(String name) {
    return new Query(bucket, prefix, delimiter, name, maxKeys, fullRecords);
  }
}
