package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.Assertions.offset;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.Clock;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.namespace.write.op.ResetTimeOp;
import quarry.meta.namespace.write.op.WriteOps;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** The admission in front of a pipeline that takes a fixed amount of work each millisecond. */
class WriteAdmissionTest implements Clock {
  private static final int KEYS_PER_MS = 20;

  /** What became of one caller's writes. */
  private static final class Tally {
    long doneKeys;
    long refused;
    long longestMs;
    long lastSentMs;
  }

  private final Map<String, Tally> tallies = new HashMap<>();
  private long nowMs;
  private long credit;
  private double storeBacklog;
  private final WriteAdmission admission = new WriteAdmission(WriteLimits.DEFAULT, this, () -> {});

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFloodCostsOnlyItsOwnExcessAndWhatIsAdmittedIsDoneSoon(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int ms = 0; ms < 8000; ms++) {
      if (ms == 5000) {
        tallies.clear();
      }
      offer("batches", 1, random.nextInt(1, 32));
      offer("batches", 2, random.nextInt(1, 32));
      for (int i = 0; i < KEYS_PER_MS; i++) {
        offer("singles", random.nextInt(50), 1);
      }
      if (random.nextInt(10) == 0) {
        offer("modest", 3, 1);
      }
      work();
    }

    assertThat(tally("modest").refused).isZero();
    assertThat(tally("modest").longestMs).isLessThan(100);
    for (String flooder : List.of("batches", "singles")) {
      assertThat(tally(flooder).doneKeys).isBetween(1400L * KEYS_PER_MS, 1600L * KEYS_PER_MS);
      assertThat(tally(flooder).longestMs).isLessThan(600);
    }
  }

  @Test
  void withoutCredentialsEachSessionHasItsOwnLine() {
    while (admission.offer(write("", 1, 20))) {
      assertThat(admission.isCrowded()).isFalse();
    }

    assertThat(admission.isCrowded()).isTrue();
    assertThat(admission.hasRoomFor("", 1, false)).isFalse();
    PendingWrite other = write("", 2, 1);
    assertThat(admission.offer(other)).isTrue();
    assertThat(admission.takePart(true, 0, nanos()).writes()).contains(other);
  }

  @Test
  void aDoubledSecondAtTwoThirdsOfThePeakIsRefusedNothing() {
    for (int ms = 0; ms < 4000; ms++) {
      offer("job", 1, KEYS_PER_MS * 2 / 3 * (ms / 1000 == 2 ? 2 : 1));
      work();
    }

    assertThat(tally("job").refused).isZero();
  }

  @Test
  void aStoreThatIsFarBehindGetsTheTimeOfAFloodButNotOfAModestLoad() {
    assertThat(keysPerMsAt(2 * KEYS_PER_MS, 0.3, 15)).isEqualTo(KEYS_PER_MS, offset(1.0));
    assertThat(keysPerMsAt(2 * KEYS_PER_MS, 1, 10)).isEqualTo(KEYS_PER_MS / 2.0, offset(1.0));
    assertThat(keysPerMsAt(2 * KEYS_PER_MS, 0, 3)).isEqualTo(KEYS_PER_MS, offset(1.0));
    keysPerMsAt(2, 0, 10);
    assertThat(keysPerMsAt(15, 1, 10)).isEqualTo(15, offset(0.1));
  }

  /** Returns the rate of the last two seconds. */
  private double keysPerMsAt(int offeredPerMs, double backlog, int seconds) {
    storeBacklog = backlog;
    for (int left = seconds * 1000; left > 0; left--) {
      if (left == 2000) {
        tallies.clear();
      }
      offer("job", 1, offeredPerMs / 2);
      offer("job", 1, offeredPerMs - offeredPerMs / 2);
      work();
    }
    return tally("job").doneKeys / 2000.0;
  }

  @Test
  void aLineThatStandsStillIsClosedAndLosesNothing() {
    PendingWrite first = write("job", 1, 1);
    assertThat(admission.offer(first)).isTrue();
    nowMs += 1000;

    assertThat(admission.takePart(false, 0, nanos()).writes()).isEmpty();
    assertThat(admission.waitNanos()).isEqualTo(nanos());
    assertThat(admission.offer(write("job", 1, 1))).isFalse();
    assertThat(admission.takePart(true, 0, nanos()).writes()).containsExactly(first);
    assertThat(admission.isCrowded()).isFalse();
    assertThat(admission.waitNanos()).isZero();
  }

  @Test
  void anOperatorsCallPassesAFullAdmissionAndAFullPipeline() {
    long session = 0;
    while (admission.offer(write("", ++session, 31))) {
      assertThat(session).isLessThan(WriteLimits.DEFAULT.heldKeys());
    }
    PendingWrite admin = new PendingWrite("admin", new ResetTimeOp(), _ -> {});

    assertThat(admission.offer(admin)).isTrue();
    assertThat(admission.takePart(false, 0, nanos()).writes()).containsExactly(admin);
  }

  @Test
  void batchesThatWaitTakeNoRoomFromOtherWrites() {
    PendingWrite batch = write("job", 1, 1000);
    while (admission.offer(batch)) {
      assertThat(admission.takePart(true, 0, nanos()).writes()).isEmpty();
    }

    assertThat(admission.offer(write("job", 1, 1))).isTrue();
    assertThat(admission.takeBulk()).isSameAs(batch);
    assertThat(admission.offer(batch)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 1000})
  void waitingCopiesTakeASmallPartOfTheHeap(int copies) {
    long heapBytes = 64 << 20;
    WriteAdmission small =
        new WriteAdmission(WriteLimits.DEFAULT.within(heapBytes), this, () -> {});
    Write.Builder batch = Write.newBuilder();
    for (int i = 0; i < copies; i++) {
      batch
          .getBatchBuilder()
          .addOpsBuilder()
          .setBucket("b".repeat(63))
          .getCopyBuilder()
          .setKey(key(i))
          .setTo(key(i));
    }
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();

    while (small.offer(WriteOps.prepare(Request.newBuilder().setWrite(batch).build(), _ -> {}))) {
      // This counts their garbage too.
      if (thread.getCurrentThreadAllocatedBytes() - before > heapBytes / 3) {
        fail("The admission holds too much");
      }
    }
    assertThat(small.takeAll()).isNotEmpty();
  }

  private Tally tally(String keyId) {
    return tallies.computeIfAbsent(keyId, _ -> new Tally());
  }

  private void offer(String keyId, long session, int keys) {
    long sentMs = nowMs;
    PendingWrite write = write(keyId, session, keys);
    write.whenAnswered(
        () -> {
          Tally tally = tally(keyId);
          assertThat(sentMs).as("a caller's order").isGreaterThanOrEqualTo(tally.lastSentMs);
          tally.lastSentMs = sentMs;
          tally.doneKeys += keys;
          tally.longestMs = Math.max(tally.longestMs, nowMs - sentMs);
        });
    boolean wasExpected = admission.hasRoomFor(keyId, session, false);
    assertThat(admission.offer(write)).isEqualTo(wasExpected);
    tally(keyId).refused += wasExpected ? 0 : 1;
  }

  private void work() {
    nowMs++;
    credit = Math.min(KEYS_PER_MS, credit + KEYS_PER_MS);
    for (PendingWrite write : admission.takePart(credit > 0, storeBacklog, nanos()).writes()) {
      credit -= write.work();
      write.done().accept(Reply.getDefaultInstance());
    }
  }

  private static PendingWrite write(String keyId, long session, int keys) {
    Request.Builder request = Request.newBuilder().setCallerKeyId(keyId);
    request.getWriteIdBuilder().setSession(session);
    for (int i = 0; i < keys; i++) {
      request.getWriteBuilder().getBatchBuilder().addOpsBuilder().getDeleteBuilder().setKey(key(i));
    }
    return WriteOps.prepare(request.build(), _ -> {});
  }

  private static ByteString key(int number) {
    return ByteString.copyFromUtf8("k" + number);
  }

  @Override
  public long nanos() {
    return nowMs * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return nowMs;
  }
}
