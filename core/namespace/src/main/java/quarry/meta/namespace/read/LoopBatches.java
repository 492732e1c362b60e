package quarry.meta.namespace.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.BatchReader;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Reply;

/**
 * Answers one event loop's plain reads from memory. It gathers them from all connections and ports,
 * so that even reads that came one by one share a view and overlap their memory accesses. Called on
 * the loop.
 */
final class LoopBatches {
  /** Enough to have several lists among them. More would only make the first replies wait. */
  private static final int ENOUGH_READS = 3 * PlainReads.MAX_READS;

  private static final int MAX_READS = ENOUGH_READS + PlainReads.MAX_READS;

  private static final class Gathered {
    final Call call;

    /** The call's own batch, or one that was made for its single request. */
    final PlainReads reads;

    final Consumer<Call> unanswered;
    int firstLookup;

    Gathered(Call call, PlainReads reads, Consumer<Call> unanswered) {
      this.call = call;
      this.reads = reads;
      this.unanswered = unanswered;
    }

    boolean requiresComplete() {
      return call.request().getRequireComplete();
    }

    /** A call releases its own batch when it finishes. */
    void releaseIfSingle() {
      if (call.batch() == null) {
        reads.release();
      }
    }

    void finish(Reply reply) {
      releaseIfSingle();
      call.finish(reply);
    }
  }

  private final BatchReader store;
  private final LoopReader.Host host;
  private final PlainAnswers answers = new PlainAnswers(PlainAnswers.LOOKUPS_PER_READ * MAX_READS);
  private final Runnable answerTask = this::onTurn;

  /** Replaced in each turn, because storing a reference in an old array costs a fence. */
  private List<Gathered> due = new ArrayList<>();

  private int dueReads;
  private boolean isScheduled;
  private boolean isAnswering;

  LoopBatches(BatchReader store, LoopReader.Host host) {
    this.store = store;
    this.host = host;
  }

  /**
   * Answers a call's reads now, or as soon as the loop is free.
   *
   * @param unanswered takes each read that was deferred, and the rest of a batch with long replies
   */
  void add(Call call, PlainReads reads, Consumer<Call> unanswered) {
    due.add(new Gathered(call, reads, unanswered));
    dueReads += reads.attached();
    if (!isScheduled) {
      isScheduled = true;
      host.later(answerTask);
    }
    if (dueReads >= ENOUGH_READS && !isAnswering) {
      answerDue();
    }
  }

  private void onTurn() {
    isScheduled = false;
    answerDue();
  }

  private void answerDue() {
    List<Gathered> all = due;
    due = new ArrayList<>();
    dueReads = 0;
    isAnswering = true;
    try {
      for (int from = 0, to = 0; from < all.size(); from = to) {
        for (int reads = 0; to < all.size() && reads < ENOUGH_READS; to++) {
          reads += all.get(to).reads.attached();
        }
        answerTogether(all.subList(from, to));
      }
    } finally {
      isAnswering = false;
    }
  }

  private void answerTogether(List<Gathered> calls) {
    Reads reads = host.reads();
    try (NamespaceView view = reads == null ? null : reads.acquire()) {
      if (reads == null || view == null) {
        calls.forEach(each -> each.finish(Reads.CLOSED));
        return;
      }
      answers.clear();
      for (Gathered each : calls) {
        each.firstLookup = answers.add(each.reads, each.requiresComplete(), reads.tokens());
      }
      var source = new PlainAnswers.Source(store, view.rows(), view.index(), reads.tokens());
      Reply shared = Reply.newBuilder().setIndex(view.index()).build();
      for (Gathered each : calls) {
        int untried = answer(each, source);
        try {
          conclude(each, untried, shared);
        } catch (RuntimeException e) {
          // The other calls must still be answered.
          var _ = host.failed(each.call.request(), e);
        }
      }
    }
  }

  private int answer(Gathered each, PlainAnswers.Source source) {
    try {
      return answers.answer(each.reads, each.requiresComplete(), each.firstLookup, source);
    } catch (RuntimeException e) {
      var _ = host.failed(each.call.request(), e);
      // Each is read again by itself, so that only the one at fault fails.
      for (int read = 0; read < each.reads.count(); read++) {
        each.reads.get(read).replyLength = 0;
      }
      return each.reads.count();
    }
  }

  private static void conclude(Gathered each, int untried, Reply shared) {
    Call call = each.call;
    if (call.batch() != null) {
      for (int read = 0; read < untried; read++) {
        if (each.reads.get(read).replyLength == 0 && !each.reads.get(read).isDetached) {
          each.unanswered.accept(call.detach(read).deferred());
        }
      }
      Call rest = untried < each.reads.count() ? call.detachFrom(untried) : null;
      call.finish(shared);
      if (rest != null) {
        each.unanswered.accept(rest);
      }
    } else if (each.reads.get(0).replyLength > 0) {
      each.finish(each.reads.reply(0));
    } else {
      each.releaseIfSingle();
      each.unanswered.accept(call.deferred());
    }
  }
}
