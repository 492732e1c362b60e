package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.consensus.check.HandGate;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.FormerBuckets;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A read scheduler on a replica that is serving at index 5, and whose pins are all at index 3. */
abstract class ReadFixture {
  static final long PIN_INDEX = 3;

  final HandGate replica = new HandGate();
  final HandLoop loop = new HandLoop();
  final ListLog log = new ListLog();
  final ChangeFeed changes = changesOf(replica, log);
  final List<Reply> replies = new ArrayList<>();
  final RequestCounters counters = new RequestCounters();
  int checksRequested;

  final ReadScheduler scheduler =
      new ReadScheduler(
          loop,
          replica.gate,
          () -> checksRequested++,
          new ReadScheduler.Readers(null, this::answerFromStore, changes),
          counters);

  ReadFixture() {
    check(5);
  }

  static ChangeFeed changesOf(HandGate replica, ListLog log) {
    return new ChangeFeed(
        "cluster",
        Runnable::run,
        Runnable::run,
        replica,
        log,
        replica.gate,
        Directory::getDefaultInstance,
        new FormerBuckets(() -> null),
        8,
        1 << 20);
  }

  void read(Request.Builder request) {
    scheduler.submit(Call.of(request.build(), replies::add));
    changes.poll();
  }

  /** Confirms a new check at an index, as the core thread would. */
  final void check(long index) {
    while (log.last().getIndex() < index) {
      log.add(Entry.Kind.BARRIER, ByteString.EMPTY);
    }
    replica.check(index);
    scheduler.wake();
    changes.poll();
  }

  void passLagLimit() {
    replica.pass(HandGate.MAX_LAG.plusMillis(1));
  }

  /** Takes the only reply so far, which must have the given outcome. */
  Reply take(ErrorCode outcome) {
    assertThat(replies).extracting(Reply::getError).containsExactly(outcome);
    return replies.removeFirst();
  }

  private void answerFromStore(Call read) {
    boolean pinned = read.operation().pinId(read.request()) != 0;
    read.finish(Replies.ok(pinned ? PIN_INDEX : replica.gate.appliedIndex()));
  }
}
