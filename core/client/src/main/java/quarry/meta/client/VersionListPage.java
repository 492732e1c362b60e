package quarry.meta.client;

import java.util.List;

/**
 * One page of versions, by key and then newest first.
 *
 * @param index the log index that this page reflects
 * @param prefixes the groups that keys were collapsed into by the delimiter
 * @param continuationToken for {@link ListQuery#continuationToken}; empty on the last page
 */
public record VersionListPage(
    long index, List<ObjectVersion> versions, List<String> prefixes, String continuationToken) {
  public boolean hasMore() {
    return !continuationToken.isEmpty();
  }
}
