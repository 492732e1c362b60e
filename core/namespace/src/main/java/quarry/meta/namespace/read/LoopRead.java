package quarry.meta.namespace.read;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** One read in a {@link LoopReader}. It keeps to one view, however often it has to wait. */
abstract class LoopRead {
  private static final int NOT_WAITING = -1;

  final Request request;
  private final LoopReader reader;
  private final Consumer<Reply> done;
  private @Nullable NamespaceView view;
  private @Nullable Reads reads;
  private boolean ended;
  private boolean counted;

  /** Among the reader's waiting reads, each of which has its own reference to its view. */
  int place = NOT_WAITING;

  LoopRead(LoopReader reader, Request request, Consumer<Reply> done) {
    this.reader = reader;
    this.request = request;
    this.done = done;
  }

  /** Returns the reply, or null after it has arranged to go on later. */
  abstract @Nullable Reply attempt();

  final void bind(NamespaceView current, Reads reads) {
    this.view = current;
    this.reads = reads;
  }

  final long index() {
    return requireNonNull(view).index();
  }

  final Reads reads() {
    return requireNonNull(reads);
  }

  final Tokens tokens() {
    return reads().tokens();
  }

  final Fetch newFetch() {
    return reader.fetcher.start(requireNonNull(view).rows());
  }

  /** Goes on once a fetch has its pages. Returns null, or the refusal if it cannot wait. */
  final @Nullable Reply await(Fetch fetch, Supplier<@Nullable Reply> next) {
    Reply refusal = stay();
    if (refusal == null) {
      if (!counted) {
        counted = true;
        reader.host.waited();
      }
      fetch.load(
          failure -> {
            if (failure == null) {
              resume(next);
            } else {
              run(() -> reader.host.failed(request, failure));
            }
          });
    }
    return refusal;
  }

  /** As {@link #await}, to let the loop's other work go first. */
  final @Nullable Reply pause(Supplier<@Nullable Reply> next) {
    Reply refusal = stay();
    if (refusal == null) {
      reader.host.later(
          () -> {
            resume(next);
            reader.fetcher.submit();
          });
    }
    return refusal;
  }

  final void end(Reply reply) {
    leave();
    try {
      done.accept(reply);
    } catch (RuntimeException e) {
      // The reads that share its batch, or its turn at the disk, must still be answered.
      var _ = reader.host.failed(request, e);
    }
  }

  /** Ends it without a reply. */
  final void leave() {
    ended = true;
    if (place != NOT_WAITING) {
      reader.forget(this);
      place = NOT_WAITING;
      requireNonNull(view).close();
    }
  }

  private @Nullable Reply stay() {
    Reply refusal = null;
    if (place == NOT_WAITING && (refusal = reader.keep(this)) == null) {
      requireNonNull(view).retain();
    }
    return refusal;
  }

  private void resume(Supplier<@Nullable Reply> next) {
    Reply refusal = reader.host.refusalAfterWait();
    run(refusal == null ? next : () -> refusal);
  }

  /** Takes a step such as {@link #attempt}, and sends its reply if it has one. */
  final void run(Supplier<@Nullable Reply> step) {
    if (ended) {
      return;
    }
    Reply reply;
    try {
      reply = step.get();
    } catch (RuntimeException e) {
      reply = reader.host.failed(request, e);
    }
    if (reply != null) {
      end(reply);
    }
  }
}
