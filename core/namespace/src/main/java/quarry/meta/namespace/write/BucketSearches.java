package quarry.meta.namespace.write;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.protocol.wire.BatchOp;

/**
 * Finds out whether buckets that are to be deleted hold objects. One step can take many seconds,
 * over the deleted rows of a bucket that was just emptied, and an undecided write keeps every later
 * one in memory. So a deletion soon gives up, and its retry takes the search over. For the
 * pipeline's thread.
 */
final class BucketSearches {
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  enum Finding {
    OBJECTS,
    NO_OBJECTS,
    /** The deletion should be tried again. */
    UNKNOWN
  }

  private static final class Search {
    final RowKey bucket;
    final byte[] prefix;
    ObjectSearch objects;
    boolean isReading;

    /** Whether the bucket was unlocked during the step, so that its keys may have gone since. */
    boolean wasLeft;

    /** Whether the bucket may have gained an object behind the search. */
    boolean isStale;

    @Nullable Consumer<Finding> waiter;
    long deadlineNanos;

    Search(RowKey bucket, byte[] prefix) {
      this.bucket = bucket;
      this.prefix = prefix;
      this.objects = new ObjectSearch(prefix);
    }
  }

  private final AppliedState state;
  private final PipelineHost host;
  private final PendingRows pending;
  private final Map<RowKey, Search> byBucket = new HashMap<>();

  /** Those with a waiter, the earliest deadline first. */
  private final SequencedSet<Search> awaited = new LinkedHashSet<>();

  BucketSearches(AppliedState state, PipelineHost host, PendingRows pending) {
    this.state = state;
    this.host = host;
    this.pending = pending;
  }

  /**
   * Answers once, at once or later, for a deletion that has its bucket's lock until then. Objects
   * that are only pending may be missed.
   */
  void find(PendingWrite deletion, Consumer<Finding> done) {
    Search search =
        byBucket.computeIfAbsent(
            deletion.keys[0], bucket -> new Search(bucket, deletion.objectPrefix()));
    search.waiter = done;
    search.deadlineNanos = host.nanoTime() + MAX_WAIT_NANOS;
    awaited.add(search);
    if (!search.isReading) {
      advance(search);
    }
  }

  /** Must see every write before it is decided. */
  void onDeciding(PendingWrite attempt) {
    Search search =
        byBucket.isEmpty() || attempt.ops.isEmpty() ? null : byBucket.get(attempt.keys[0]);
    if (search != null && !attempt.ops.stream().allMatch(BatchOp::hasDelete)) {
      search.isStale = true;
      if (!search.isReading) {
        byBucket.remove(search.bucket);
      }
    }
  }

  /** Answers the deletions that have waited long enough. */
  void poll() {
    while (!awaited.isEmpty() && host.nanoTime() - awaited.getFirst().deadlineNanos >= 0) {
      Search search = awaited.getFirst();
      search.wasLeft = true;
      search.isStale |= pending.anyLive(search.prefix);
      answer(search, Finding.UNKNOWN);
    }
  }

  private void advance(Search search) {
    if (search.objects.hasFound(pending)) {
      end(search, Finding.OBJECTS);
    } else if (search.objects.isAtEnd()) {
      end(search, Finding.NO_OBJECTS);
    } else {
      search.isReading = true;
      host.runSearch(() -> step(search));
    }
  }

  /** On a reading thread. */
  private void step(Search search) {
    boolean hasRead = false;
    try (NamespaceView view = state.views().acquire()) {
      if (view != null) {
        search.objects.step(view);
        hasRead = true;
      }
    } finally {
      boolean succeeded = hasRead;
      host.runOnPipeline(() -> onStep(search, succeeded));
    }
  }

  private void onStep(Search search, boolean succeeded) {
    if (!succeeded) {
      end(search, Finding.UNKNOWN);
      return;
    }
    if (search.isStale) {
      search.objects = new ObjectSearch(search.prefix);
    } else if (search.wasLeft) {
      search.objects.takeBackKeys();
    }
    search.isReading = false;
    search.isStale = false;
    search.wasLeft = false;
    if (search.waiter != null) {
      advance(search);
    }
  }

  private void end(Search search, Finding finding) {
    byBucket.remove(search.bucket);
    answer(search, finding);
  }

  private void answer(Search search, Finding finding) {
    Consumer<Finding> waiter = search.waiter;
    if (waiter != null) {
      search.waiter = null;
      awaited.remove(search);
      waiter.accept(finding);
    }
  }
}
