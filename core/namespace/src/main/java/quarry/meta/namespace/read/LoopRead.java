package quarry.meta.namespace.read;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Reply;

/** Runs one read in a {@link LoopReader}. It keeps to one view, however often it has to wait. */
final class LoopRead implements ReadContext {
  private static final int NOT_WAITING = -1;

  final Call call;
  private final LoopReader reader;
  private final @Nullable Consumer<Call> ifLarge;
  private @Nullable NamespaceView view;
  private boolean ended;
  private boolean counted;

  /** Among the reader's waiting reads, each of which has its own reference to its view. */
  int place = NOT_WAITING;

  LoopRead(LoopReader reader, Call call, @Nullable Consumer<Call> ifLarge) {
    this.reader = reader;
    this.call = call;
    this.ifLarge = ifLarge;
  }

  void bind(NamespaceView current) {
    this.view = current;
  }

  @Override
  public NamespaceView view() {
    return requireNonNull(view);
  }

  @Override
  public Fetch newFetch() {
    return reader.fetcher.start(view().rows());
  }

  @Override
  public boolean isOnWorker() {
    return false;
  }

  @Override
  public boolean hasRoom() {
    return ifLarge == null;
  }

  @Override
  public void restartWithRoom() {
    leave();
    requireNonNull(ifLarge).accept(call);
  }

  @Override
  public @Nullable Reply await(Fetch fetch, Supplier<@Nullable Reply> next) {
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
              run(() -> reader.host.failed(call.request(), failure));
            }
          });
    }
    return refusal;
  }

  @Override
  public @Nullable Reply pause(Supplier<@Nullable Reply> next) {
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

  void end(Reply reply) {
    leave();
    try {
      call.finish(reply);
    } catch (RuntimeException e) {
      // The reads that share its batch, or its turn at the disk, must still be answered.
      var _ = reader.host.failed(call.request(), e);
    }
  }

  /** Ends it without a reply. */
  private void leave() {
    ended = true;
    if (place != NOT_WAITING) {
      reader.forget(this);
      place = NOT_WAITING;
      view().close();
    }
  }

  private @Nullable Reply stay() {
    Reply refusal = null;
    if (place == NOT_WAITING && (refusal = reader.keep(this)) == null) {
      view().retain();
    }
    return refusal;
  }

  /** The read may have outlasted the lag limit, its credential or its caller. */
  private void resume(Supplier<@Nullable Reply> next) {
    Reply refusal = call.reasonToStop();
    run(refusal == null ? next : () -> refusal);
  }

  /** Takes a step such as {@link Read#attempt}, and sends its reply if it has one. */
  void run(Supplier<@Nullable Reply> step) {
    if (ended) {
      return;
    }
    Reply reply;
    try {
      reply = step.get();
    } catch (RuntimeException e) {
      reply = reader.host.failed(call.request(), e);
    }
    if (reply != null) {
      end(reply);
    }
  }
}
