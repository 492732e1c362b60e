package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;

/**
 * The invariant: no write gives a bucket without {@code countBlobs} a location that is known to be
 * freed, unless an import vouches for it, or a counted one unless {@link WithheldBlobs} will search
 * for such holders before that blob is announced. A cluster that shares no blob reads nothing for
 * this. For the pipeline's thread. See journal/bugs/plain-bucket-holds-a-counted-blob.md.
 */
final class UncountedHolders {
  private final AppliedState state;
  private final PipelineHost host;
  private final BucketAccounts accounts;

  /** Whether earlier leaders left counts. True until a search of the store has found none. */
  private boolean mayHaveOldCounts;

  /**
   * The generation in which the last of their announcements is forgotten. 0 once the search has
   * found that no bucket ever shared blobs.
   */
  private long oldFreesEnd;

  private boolean hasNewCounts;
  private boolean hasSearched;

  UncountedHolders(AppliedState state, PipelineHost host, BucketAccounts accounts) {
    this.state = state;
    this.host = host;
    this.accounts = accounts;
    this.mayHaveOldCounts = state.views().position().totals().digest() != 0;
    AnswerClock clock = AnswerClock.of(state.settings());
    this.oldFreesEnd = clock.hasAnswers() ? clock.emptyFrom() : 0;
  }

  /** Has a write of one location read its rows with the write's others, not in a second round. */
  void declare(PendingWrite attempt) {
    if ((hasNewCounts || (hasSearched && mayHaveOldRows())) && attempt.isSingle()) {
      List<Writes.NamedLocation> named = Writes.locations(attempt.request.getWrite());
      if (named.size() == 1) {
        rowsOf(named.getFirst().location(), state.settings()).forEach(attempt.reads::unlocked);
      }
    }
  }

  /** Call it once the write's own counts are among its changes, and before it is committed. */
  void check(Request request, List<Effect> changes, boolean mayShareBlobs, Transaction txn)
      throws WriteRefusal {
    if (mayShareBlobs && !hasNewCounts) {
      hasNewCounts = changes.stream().anyMatch(each -> each.key().kind() == RowKind.BLOB_COUNT);
    }
    if (!hasNewCounts && !mayHaveOldRows()) {
      return;
    }
    Set<ByteString> gained = gainedLocations(changes);
    if (gained.isEmpty()) {
      return;
    } else if (!hasSearched) {
      hasSearched = true;
      host.runScan(this::searchStore);
    }
    txn.load(gained.stream().flatMap(each -> rowsOf(each, txn.settings())).toList());
    // An undo imports blobs that were announced, and that its operator has kept from being freed.
    boolean isVouched = Writes.mayNameFreedBlobs(request);
    for (ByteString location : gained) {
      byte[] count = txn.get(BlobRows.countKey(location));
      boolean isHeld = BlobRows.decodeCount(count) > 0;
      if (!isHeld
          && !isVouched
          && (count != null || RecentFact.freed(location).recall(txn) != null)) {
        throw new WriteRefusal(
            ErrorCode.INVALID_ARGUMENT,
            Cause.UNHELD_LOCATION,
            "the write names a location that has been announced as free; store the data under a"
                + " new location");
      } else if (count != null && isHeld && !BlobRows.needsProof(count)) {
        throw new WriteRefusal(
            ErrorCode.INVALID_ARGUMENT,
            "the write gives a counted location to a bucket that has no countBlobs, so the blob"
                + " would be freed while that bucket holds it; copy the data instead");
      }
    }
  }

  private boolean mayHaveOldRows() {
    if (!mayHaveOldCounts
        && oldFreesEnd != 0
        && AnswerClock.of(state.settings()).generation() >= oldFreesEnd) {
      oldFreesEnd = 0;
    }
    return mayHaveOldCounts || oldFreesEnd != 0;
  }

  private static Stream<RowKey> rowsOf(ByteString location, Settings settings) {
    return Stream.concat(
        Stream.of(BlobRows.countKey(location)), RecentFact.freed(location).rows(settings).stream());
  }

  /** Leaves out what a rename or a patch keeps. */
  private Set<ByteString> gainedLocations(List<Effect> changes) {
    Set<ByteString> gained = new HashSet<>();
    changes.forEach(each -> gained.add(accounts.uncountedLocation(each.key(), each.after())));
    changes.forEach(each -> gained.remove(accounts.uncountedLocation(each.key(), each.before())));
    gained.remove(ByteString.EMPTY);
    return gained;
  }

  /** On a reading thread. If it fails, this leader goes on looking up every location. */
  private void searchStore() {
    try (NamespaceView view = state.views().acquire()) {
      if (view == null || hasRow(RowKind.BLOB_COUNT, view)) {
        return;
      }
      boolean hasShared =
          hasRow(RowKind.OBJECT_MODEL_MARK, view) || RemovedBuckets.anyShared(view.settings());
      host.runOnPipeline(
          () -> {
            mayHaveOldCounts = false;
            oldFreesEnd = hasShared ? oldFreesEnd : 0;
          });
    }
  }

  private static boolean hasRow(RowKind kind, NamespaceView view) {
    try (StoreCursor rows = view.rows().cursor(kind.first(), kind.end())) {
      return rows.next();
    }
  }
}
