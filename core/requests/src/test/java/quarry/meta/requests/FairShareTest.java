package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.check.HandGate;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.FairShare;
import quarry.meta.protocol.call.LocalCall;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

class FairShareTest {
  private final List<Call> atWorkers = new ArrayList<>();
  private final List<Reply> answered = new ArrayList<>();
  private boolean writable = true;
  private final FairShare share = new FairShare(() -> writable);
  private final HandGate replica = new HandGate();

  @BeforeEach
  void serve() {
    replica.check(1);
  }

  @Test
  void largePagesNarrowTheWindowAndEveryReadIsStillAnswered() {
    submitLists(1000, atWorkers::add);
    assertThat(atWorkers).hasSize(64);

    Reply page = Reply.newBuilder().setBody(ByteString.copyFrom(new byte[150_000])).build();
    while (!atWorkers.isEmpty()) {
      atWorkers.removeFirst().finish(page);
      assertThat(atWorkers).hasSizeLessThanOrEqualTo(answered.size() < 64 ? 64 : 2);
    }
    assertThat(answered).hasSize(1000);
  }

  @Test
  void clientThatDoesNotReadGetsNoWorkUntilItDoes() {
    writable = false;
    submitLists(8000, read -> read.finish(Replies.unavailable("overloaded")));
    assertThat(answered).isEmpty();

    writable = true;
    share.resume();
    assertThat(answered).hasSize(8000);
  }

  @Test
  void aReadThatIsHeldPastTheLagLimitIsRefused() {
    writable = false;
    submitLists(1, atWorkers::add);

    replica.pass(HandGate.MAX_LAG.plusMillis(1));
    writable = true;
    share.resume();

    assertThat(atWorkers).isEmpty();
    assertThat(answered).containsExactly(Freshness.LAGGING);
  }

  /** The workers answer two lists in a millisecond, and six arrive. */
  @Test
  void listsThatWouldWaitLongBehindTheirConnectionsOthersAreRefusedAsTheyArrive() {
    HandLoop loop = new HandLoop();
    ChangeFeed changes = ReadFixture.changesOf(replica, new ListLog());
    ReadScheduler scheduler =
        new ReadScheduler(
            loop,
            replica.gate,
            () -> {},
            new ReadScheduler.Readers(null, atWorkers::add, changes),
            new RequestCounters());
    Request.Builder list = Request.newBuilder().setListObjects(ListObjects.getDefaultInstance());
    List<Long> waitsMs = new ArrayList<>();
    for (int ms = 0; ms < 2000; ms++, loop.nanos += 1_000_000) {
      long sentAt = loop.nanos;
      Consumer<Reply> done =
          reply -> {
            long waitedMs = (loop.nanos - sentAt) / 1_000_000;
            assertThat(reply.getCause() != Cause.OVERLOADED || waitedMs == 0).isTrue();
            waitsMs.add(waitedMs);
          };
      for (int i = 0; i < 6; i++) {
        scheduler.submit(new LocalCall(list.setMaxStalenessMs(1000).build(), null, share, done));
      }
      atWorkers.removeFirst().finish(Replies.ok(1));
      atWorkers.removeFirst().finish(Replies.ok(1));
    }

    assertThat(Collections.max(waitsMs)).isBetween(250L, 400L);
  }

  private void submitLists(int count, Consumer<Call> workers) {
    Request list = Request.newBuilder().setListObjects(ListObjects.getDefaultInstance()).build();
    for (int i = 0; i < count; i++) {
      Call call = new LocalCall(list, null, share, answered::add);
      call.requireCurrent(0, () -> replica.gate.isServing() ? null : Freshness.LAGGING);
      call.awaitShare(workers);
    }
  }
}
