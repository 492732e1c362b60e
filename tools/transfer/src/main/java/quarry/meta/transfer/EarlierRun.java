package quarry.meta.transfer;

import java.util.Map;
import java.util.Set;

/**
 * What an interrupted run of the same import has done with a chunk. A key that it had finished, and
 * that lacks its row now, may have been changed by a client since. No option covers undoing that.
 *
 * @param didChunk whether it came to the end of the chunk
 * @param waiting the keys that it still held back, by bucket, each with its version or else 0
 * @param remadeBuckets the buckets that the present run has had to make
 */
record EarlierRun(
    boolean didChunk, Map<String, Map<String, Long>> waiting, Set<String> remadeBuckets) {
  static final EarlierRun NONE = new EarlierRun(false, Map.of(), Set.of());

  /** Takes the key's present version, or 0. That run or a client may have ended a key's wait. */
  boolean finished(String bucket, KeyRows key, long version) {
    if (!didChunk) {
      return false;
    }
    Long held = waiting.getOrDefault(bucket, Map.of()).get(key.key().toStringUtf8());
    return held == null || (held != 0 && held != version);
  }

  /** A bucket that is made again is filled again, but its removal has freed its blobs. */
  boolean forbidsReviving(String bucket, KeyRows key, KeyState state) {
    return finished(bucket, key, 0) && (state.hasBlobs() || !remadeBuckets.contains(bucket));
  }
}
