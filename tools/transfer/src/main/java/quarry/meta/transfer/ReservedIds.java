package quarry.meta.transfer;

import java.util.concurrent.atomic.AtomicLong;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ErrorCode;

/** Has the cluster give up version ids to an import. Blocks. Thread-safe. */
final class ReservedIds {
  private final QuarryClient client;
  private final AtomicLong reserved = new AtomicLong();
  private volatile boolean isRefused;

  ReservedIds(QuarryClient client) {
    this.client = client;
  }

  /** Returns the highest id that the import is sure to be allowed. */
  long ceiling(String bucket, DeleteTracking tracking) {
    if (tracking.getReservedThrough() != 0) {
      return tracking.getReservedThrough();
    }
    leaveRoom(bucket, tracking);
    return isRefused ? 0 : VersionIds.MAX_RESERVED;
  }

  /** Puts all later writes above some unused ids. */
  void leaveRoom(String bucket, DeleteTracking tracking) {
    reserve(bucket, tracking.getVersion() + VersionIds.IMPORT_ROOM);
  }

  /**
   * A tenant may not reserve, nor anyone below format level 4. The leader then refuses the rows
   * whose ids are too high.
   */
  void reserve(String bucket, long rank) {
    if (isRefused || rank <= reserved.get() || rank > VersionIds.MAX_RESERVED) {
      return;
    }
    try {
      client.updateBucket(bucket, BucketUpdate.of().reserveVersionIds(rank));
      reserved.accumulateAndGet(rank, Math::max);
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.ACCESS_DENIED && e.code() != ErrorCode.UPGRADE_REQUIRED) {
        throw e;
      }
      isRefused = true;
    }
  }
}
