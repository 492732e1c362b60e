package quarry.meta.server.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.GetStatus;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Answers all waiting health probes with one status, taken after they arrived. Probes need no
 * credential, so however many there are, they take one task of the core thread and no place that
 * another request needs. Thread-safe.
 */
final class Probes {
  private static final Request PROBE =
      Request.newBuilder().setGetStatus(GetStatus.getDefaultInstance()).build();

  private final Executor core;
  private final Function<Request, Reply> status;

  /** Their connections have paid for them. */
  private List<Call> waiting = new ArrayList<>();

  Probes(Executor core, Function<Request, Reply> status) {
    this.core = core;
    this.status = status;
  }

  /** Returns whether the call is a probe, and so will be answered. */
  boolean offer(Call call) {
    if (!call.request().equals(PROBE)) {
      return false;
    }
    if (add(call) == 1) {
      core.execute(this::answerAll);
    }
    return true;
  }

  private void answerAll() {
    List<Call> calls = takeAll();
    Reply reply = status.apply(PROBE);
    calls.forEach(call -> call.finish(reply));
  }

  private synchronized int add(Call call) {
    waiting.add(call);
    return waiting.size();
  }

  private synchronized List<Call> takeAll() {
    List<Call> all = waiting;
    waiting = new ArrayList<>();
    return all;
  }
}
