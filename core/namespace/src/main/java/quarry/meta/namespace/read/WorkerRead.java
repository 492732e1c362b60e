package quarry.meta.namespace.read;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.cache.RowCache;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.protocol.wire.Reply;

/** Runs one read on a thread that may wait for the disk, so that no page is ever lacking. */
final class WorkerRead implements ReadContext, Fetch {
  private final NamespaceView view;
  private final RowCache cache;
  private @Nullable Supplier<@Nullable Reply> nextStep;

  WorkerRead(NamespaceView view, RowCache cache) {
    this.view = view;
    this.cache = cache;
  }

  /** Takes the steps in a loop, so that a read with any number of pauses fits on the stack. */
  Reply run(Read read) {
    Reply reply = read.attempt(this);
    while (reply == null) {
      Supplier<@Nullable Reply> step = nextStep;
      if (step == null) {
        throw new IllegalStateException("a read stopped with neither a reply nor a next step");
      }
      nextStep = null;
      reply = step.get();
    }
    return reply;
  }

  @Override
  public NamespaceView view() {
    return view;
  }

  @Override
  public Fetch newFetch() {
    return this;
  }

  @Override
  public @Nullable Reply await(Fetch fetch, Supplier<@Nullable Reply> next) {
    return pause(next);
  }

  @Override
  public @Nullable Reply pause(Supplier<@Nullable Reply> next) {
    nextStep = next;
    return null;
  }

  @Override
  public boolean isOnWorker() {
    return true;
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void restartWithRoom() {
    throw new IllegalStateException("a read has its room before it reaches a worker");
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return cache.read(view.rows(), view.index(), new RowKey(key));
  }

  @Override
  public StoreCursor cursor(byte[] from, byte[] to) {
    return view.rows().listingCursor(from, to);
  }

  @Override
  public boolean isIncomplete() {
    return false;
  }

  @Override
  public void load(Consumer<@Nullable StoreException> done) {
    done.accept(null);
  }
}
