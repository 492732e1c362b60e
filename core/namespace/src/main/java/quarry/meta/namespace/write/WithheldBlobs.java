package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.StoreView;

/**
 * A tenant or an import can name any location, and counts cover only the buckets with {@code
 * countBlobs}. So their blobs are announced as free only on proof that no other bucket holds them.
 *
 * <p>One pass over the uncounted holders builds a filter, which proves that at once for most blobs.
 * {@link BlobCounts} keeps each of the others in a part, until a later pass has looked for it. A
 * pass needs no snapshot, since it is also told of every holder that is written meanwhile. For the
 * pipeline's thread. See journal/tenants-locations.md.
 */
final class WithheldBlobs {
  /** Passes take at most a quarter of one thread's time. */
  private static final int REST_PER_WORK = 3;

  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Whether a location has a holder that is not counted. */
  enum Verdict {
    FREE,
    HELD,
    UNKNOWN
  }

  /** What one pass knows. It stays true afterwards, by being told of every new holder. */
  private static final class Pass {
    final LocationFilter filter;
    final long startNanos;

    /** Of the withheld locations that it looks for, by hash. */
    final Map<Long, Verdict> verdicts = new HashMap<>();

    List<RowKey> removals = List.of();

    /** The search must see this payload. Holders in later ones are told to the pass. */
    long payload;

    /** Null until the withheld locations have been read. */
    @Nullable RowKey next;

    Pass(LocationFilter filter, long startNanos) {
      this.filter = filter;
      this.startNanos = startNanos;
    }

    void onHolder(long hash) {
      filter.add(hash);
      verdicts.replace(hash, Verdict.HELD);
    }
  }

  private final AppliedState state;
  private final PipelineHost host;
  private final WriteLimits limits;
  private final BucketAccounts accounts;

  private @Nullable Pass running;
  private @Nullable Pass ended;
  private boolean isPassWanted;
  private boolean isReading;
  private long notBeforeNanos;
  private long newestPayload;

  /** With too many for one pass, buckets take turns. */
  private RowKey nextRemoval = new RowKey(RowKind.PART_REMOVAL.first());

  WithheldBlobs(
      AppliedState state, PipelineHost host, WriteLimits limits, BucketAccounts accounts) {
    this.state = state;
    this.host = host;
    this.limits = limits;
    this.accounts = accounts;
    this.notBeforeNanos = host.nanoTime();
  }

  Verdict verdictOn(ByteString location) {
    if (ended == null) {
      return Verdict.UNKNOWN;
    }
    long hash = LocationFilter.hash(location);
    return ended.filter.mayHave(hash)
        ? ended.verdicts.getOrDefault(hash, Verdict.UNKNOWN)
        : Verdict.FREE;
  }

  /** Must be called when a blob is withheld, or one is found that an earlier leader withheld. */
  void onWithheld() {
    isPassWanted = true;
  }

  /** Must see every effect that is decided. */
  void onDecided(Effect effect, Draft draft) {
    newestPayload = draft.number();
    byte[] value = effect.after();
    if (value == null) {
      return;
    } else if (running == null && ended == null) {
      // So that the filter is ready when the first such blob goes.
      isPassWanted |= effect.key().kind() == RowKind.BLOB_COUNT && BlobRows.needsProof(value);
      return;
    }
    ByteString location = accounts.uncountedLocation(effect.key(), value);
    if (!location.isEmpty()) {
      long hash = LocationFilter.hash(location);
      if (running != null) {
        running.onHolder(hash);
      }
      if (ended != null) {
        ended.onHolder(hash);
      }
    }
  }

  /** Starts the next step, if one is due. Gives the removals whose blobs now all have verdicts. */
  void poll(Consumer<RowKey> release) {
    if (isReading || (running == null && !isPassWanted) || host.nanoTime() - notBeforeNanos < 0) {
      return;
    }
    Pass pass = running == null ? begin() : running;
    RowKey next = pass.next;
    if (state.views().position().totals().payloads() < pass.payload) {
      return;
    } else if (next == null) {
      RowKey from = nextRemoval;
      read(
          store -> HolderSearch.withheld(store, from, limits.withheldPerPass()),
          found -> lookFor(found, pass));
    } else if (!next.equals(HolderSearch.END)) {
      read(
          store -> HolderSearch.uncounted(store, next),
          step -> {
            step.locations().forEach(pass::onHolder);
            pass.next = step.next();
          });
    } else {
      ended = pass;
      running = null;
      notBeforeNanos = host.nanoTime() + REST_PER_WORK * (host.nanoTime() - pass.startNanos);
      pass.removals.forEach(release);
    }
  }

  private Pass begin() {
    long objects = state.views().position().totals().objects();
    Pass pass =
        new Pass(new LocationFilter(objects, limits.locationFilterBytes()), host.nanoTime());
    pass.payload = newestPayload;
    running = pass;
    isPassWanted = false;
    return pass;
  }

  private void lookFor(HolderSearch.Withheld found, Pass pass) {
    found.locations().forEach(hash -> pass.verdicts.put(hash, Verdict.FREE));
    pass.removals = found.removals();
    pass.payload = newestPayload;
    pass.next = HolderSearch.START;
    RowKey first = new RowKey(RowKind.PART_REMOVAL.first());
    boolean isCut = found.locations().size() >= limits.withheldPerPass();
    isPassWanted |= isCut || !nextRemoval.equals(first);
    nextRemoval = isCut ? new RowKey(Keys.after(found.removals().getLast().bytes())) : first;
  }

  private <T> void read(Function<StoreView, T> search, Consumer<T> onFound) {
    isReading = true;
    host.runScan(
        () -> {
          Runnable outcome = () -> notBeforeNanos = host.nanoTime() + RETRY_NANOS;
          try (NamespaceView view = state.views().acquire()) {
            if (view != null) {
              T found = search.apply(view.rows());
              outcome = () -> onFound.accept(found);
            }
          } finally {
            Runnable result = outcome;
            host.runOnPipeline(
                () -> {
                  isReading = false;
                  result.run();
                });
          }
        });
  }
}
