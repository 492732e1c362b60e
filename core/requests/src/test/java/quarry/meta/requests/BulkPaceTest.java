package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.namespace.write.op.WriteOps;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

class BulkPaceTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int KEYS = 1000;
  private static final PendingWrite BATCH =
      write(
          Write.newBuilder()
              .setBatch(
                  Batch.newBuilder()
                      .addAllOps(
                          IntStream.range(0, KEYS).mapToObj(BulkPaceTest::delete).toList())));

  private final BulkPace pace = new BulkPace(0);
  private long nowNanos;

  @Test
  void batchesSlowDownWhileJobsWriteAndOnlyThen() {
    assertThat(keysInASecond(0)).isCloseTo(BulkPace.ALONE.keysPerSecond(), withinPercentage(2));
    assertThat(keysInASecond(BulkPace.BUSY_WRITES / 2))
        .isCloseTo(BulkPace.ALONE.keysPerSecond(), withinPercentage(2));
    keysInASecond(1000);
    assertThat(keysInASecond(1000)).isCloseTo(BulkPace.SHARED.keysPerSecond(), withinPercentage(2));
    keysInASecond(0);
    keysInASecond(0);
    assertThat(keysInASecond(0)).isCloseTo(BulkPace.ALONE.keysPerSecond(), withinPercentage(2));
  }

  @Test
  void batchesSlowDownAsTheStoreFallsBehindButNeverStop() {
    pace.onBacklog(0.6);
    assertThat(keysInASecond(0)).isCloseTo(100_000, withinPercentage(2));
    pace.onBacklog(1);
    assertThat(keysInASecond(0)).isCloseTo(10_000, withinPercentage(10));
    pace.onBacklog(0);
    keysInASecond(0);
    assertThat(keysInASecond(0)).isCloseTo(250_000, withinPercentage(2));
  }

  @Test
  void aFullWindowWaitsForAnAnswerAndNotForATimer() {
    for (int keys = 0; keys < BulkPace.ALONE.keysInFlight(); keys += KEYS) {
      pace.add(BATCH);
      nowNanos = pace.deadlineOr(nowNanos, -1);
      assertThat(pace.take(nowNanos)).isNotNull();
    }
    pace.add(BATCH);
    nowNanos += 1000 * MILLISECOND;
    assertThat(pace.take(nowNanos)).isNull();
    assertThat(pace.deadlineOr(nowNanos, -1)).isEqualTo(-1);

    pace.onAnswered(KEYS);

    assertThat(pace.take(nowNanos)).isNotNull();
  }

  @Test
  void batchesThatWaitTakeNoRoomFromOtherWrites() {
    WriteInbox inbox = new WriteInbox(WriteLimits.DEFAULT, () -> {});
    int admitted = 0;
    while (inbox.offer(BATCH)) {
      admitted++;
    }
    assertThat(inbox.takePart()).hasSize(admitted);
    assertThat(inbox.offer(BATCH)).isFalse();
    assertThat(inbox.offer(write(Write.newBuilder().setDelete(delete(0).getDelete())))).isTrue();

    inbox.release(BATCH);

    assertThat(inbox.offer(BATCH)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 1000})
  void waitingCopiesTakeASmallPartOfTheHeap(int copies) {
    long heapBytes = 64 << 20;
    WriteInbox inbox = new WriteInbox(WriteLimits.DEFAULT.within(heapBytes), () -> {});
    Write.Builder batch = Write.newBuilder();
    for (int i = 0; i < copies; i++) {
      ByteString key = delete(i).getDelete().getKey();
      batch
          .getBatchBuilder()
          .addOpsBuilder()
          .setBucket("b".repeat(63))
          .getCopyBuilder()
          .setKey(key)
          .setTo(key);
    }
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();

    while (inbox.offer(write(batch))) {
      // This counts their garbage too.
      if (thread.getCurrentThreadAllocatedBytes() - before > heapBytes / 3) {
        fail("The inbox holds too much");
      }
    }
    assertThat(inbox.takePart()).isNotEmpty();
  }

  private long keysInASecond(int singleWrites) {
    long keys = 0;
    for (int ms = 0; ms < 1000; ms++) {
      nowNanos += MILLISECOND;
      if (ms < singleWrites) {
        pace.onSingleWrite(nowNanos);
      }
      pace.add(BATCH);
      while (pace.take(nowNanos) != null) {
        pace.onAnswered(KEYS);
        keys += KEYS;
      }
    }
    return keys;
  }

  private static BatchOp delete(int number) {
    Delete.Builder delete = Delete.newBuilder().setKey(ByteString.copyFromUtf8("k" + number));
    return BatchOp.newBuilder().setDelete(delete).build();
  }

  private static PendingWrite write(Write.Builder write) {
    return WriteOps.prepare(Request.newBuilder().setWrite(write).build(), _ -> {});
  }
}
