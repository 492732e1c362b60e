package quarry.meta.client;

import java.util.List;

/**
 * One page of a listing. Both lists are in the order of UTF-8 bytes.
 *
 * @param index the log index that this page reflects
 * @param prefixes the groups that keys were collapsed into by the delimiter
 * @param continuationToken for {@link ListQuery#continuationToken}; empty on the last page
 */
public record ListPage(
    long index, List<ObjectInfo> objects, List<String> prefixes, String continuationToken) {
  public boolean hasMore() {
    return !continuationToken.isEmpty();
  }
}
