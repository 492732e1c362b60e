package quarry.meta.storage.log;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Entry;

/**
 * The encoded membership at each index of a log, from the first at which it was told one. Each new
 * segment names its own, so that its eras can be told when it is all that is left.
 */
final class MembershipsInForce {
  private final TreeMap<Long, ByteString> byFirstIndex = new TreeMap<>();

  @Nullable ByteString at(long index) {
    Map.Entry<Long, ByteString> found = byFirstIndex.floorEntry(index);
    return found == null ? null : found.getValue();
  }

  void set(long index, ByteString membership) {
    byFirstIndex.put(index, membership);
  }

  void add(Entry membership) {
    if (at(membership.getIndex()) != null) {
      set(membership.getIndex(), membership.getPayload());
    }
  }

  void forgetAfter(long index) {
    byFirstIndex.tailMap(index, false).clear();
  }

  void forgetBefore(long index) {
    Long needed = byFirstIndex.floorKey(index);
    if (needed != null) {
      byFirstIndex.headMap(needed).clear();
    }
  }

  void clear() {
    byFirstIndex.clear();
  }
}
