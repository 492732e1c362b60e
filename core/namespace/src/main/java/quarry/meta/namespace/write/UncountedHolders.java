package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * The invariant: no write gives a counted location to a bucket without {@code countBlobs}, unless
 * {@link WithheldBlobs} will search for such holders before that blob is announced. A cluster that
 * counts no blob reads nothing for this. For the pipeline's thread. See
 * journal/bugs/plain-bucket-holds-a-counted-blob.md.
 */
final class UncountedHolders {
  private final AppliedState state;
  private final PipelineHost host;
  private final BucketAccounts accounts;

  /** Whether earlier leaders left counts. True until a search of the store has found none. */
  private boolean mayHaveOldCounts;

  private boolean hasNewCounts;
  private boolean hasSearched;

  UncountedHolders(AppliedState state, PipelineHost host, BucketAccounts accounts) {
    this.state = state;
    this.host = host;
    this.accounts = accounts;
    this.mayHaveOldCounts = state.views().position().totals().digest() != 0;
  }

  /** Has a write of one location read its count with its other rows, not in a second round. */
  void declare(PendingWrite attempt) {
    if ((hasNewCounts || (mayHaveOldCounts && hasSearched)) && attempt.isSingle()) {
      List<Writes.NamedLocation> named = Writes.locations(attempt.request.getWrite());
      if (named.size() == 1) {
        attempt.reads.unlocked(BlobRows.countKey(named.getFirst().location()));
      }
    }
  }

  /** Call it once the write's own counts are among its changes, and before it is committed. */
  void check(List<Effect> changes, boolean mayShareBlobs, Transaction txn) throws WriteRefusal {
    if (mayShareBlobs && !hasNewCounts) {
      hasNewCounts = changes.stream().anyMatch(each -> each.key().kind() == RowKind.BLOB_COUNT);
    }
    if (!mayHaveOldCounts && !hasNewCounts) {
      return;
    }
    Set<ByteString> gained = gainedLocations(changes);
    if (gained.isEmpty()) {
      return;
    } else if (!hasSearched) {
      hasSearched = true;
      host.runScan(this::searchForCounts);
    }
    txn.load(gained.stream().map(BlobRows::countKey).toList());
    for (ByteString location : gained) {
      byte[] count = txn.get(BlobRows.countKey(location));
      if (count != null && !BlobRows.needsProof(count)) {
        throw new WriteRefusal(
            ErrorCode.INVALID_ARGUMENT,
            "the write gives a counted location to a bucket that has no countBlobs, so the blob"
                + " would be freed while that bucket holds it; copy the data instead");
      }
    }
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
  private void searchForCounts() {
    try (NamespaceView view = state.views().acquire()) {
      if (view == null) {
        return;
      }
      try (StoreCursor counts =
          view.rows().cursor(RowKind.BLOB_COUNT.first(), RowKind.BLOB_COUNT.end())) {
        if (!counts.next()) {
          host.runOnPipeline(() -> mayHaveOldCounts = false);
        }
      }
    }
  }
}
