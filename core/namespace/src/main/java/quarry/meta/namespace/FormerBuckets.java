package quarry.meta.namespace;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * Keeps from a tenant the changes of earlier buckets with its buckets' names.
 *
 * <p>The invariant: a tenant gets a change only if its bucket is still there, or was there after
 * this node first saw the tenant's credential, which could then have read it anyway. At any other
 * change its stream ends with an error, so it never has a gap. Any thread that may wait for the
 * disk may call it. See journal/former-buckets.md.
 */
public final class FormerBuckets {
  /**
   * Where the log stood when a credential was first seen.
   *
   * @param hadRemovals whether parts were being removed under its names. That can outlast a bucket.
   */
  private record Sight(long index, long serial, boolean hadRemovals) {}

  private final Supplier<@Nullable NamespaceView> views;

  /** By key id. Only an operator can make those. */
  private final Map<String, Sight> sights = new ConcurrentHashMap<>();

  /**
   * Knows no credential yet.
   *
   * @param views gives the newest view, to be closed, or null while there is none
   */
  public FormerBuckets(Supplier<@Nullable NamespaceView> views) {
    this.views = views;
  }

  /** Whether {@link #note} has anything to do. It never waits. */
  public boolean isNew(String keyId, List<String> patterns) {
    return isTenant(keyId, patterns) && !sights.containsKey(keyId);
  }

  /** Notes that the credential exists by now. */
  public void note(String keyId, List<String> patterns) {
    try (NamespaceView view = isNew(keyId, patterns) ? views.get() : null) {
      if (view != null) {
        long serial = view.position().totals().serial();
        sights.putIfAbsent(keyId, new Sight(view.index(), serial, hasRemovals(view, patterns)));
      }
    }
  }

  /** Returns the guard of one page. */
  public Changes.Guard guard(String keyId, ChangeFilter filter) {
    if (!isTenant(keyId, filter.patterns())) {
      return Changes.Guard.NONE;
    }
    note(keyId, filter.patterns());
    Sight sight = sights.get(keyId);
    return (index, payload) -> {
      if (sight != null && index > sight.index && !sight.hadRemovals) {
        return null;
      }
      try (NamespaceView view = views.get()) {
        if (sight == null || view == null) {
          return Replies.unavailable("this node is stopping, or replacing its data");
        }
        ByteString former = findFormer(index, payload, filter, sight, view);
        return former == null ? null : refusal(index, former);
      }
    };
  }

  private static Reply refusal(long index, ByteString bucket) {
    String why =
        ("the entry at index %d is about an earlier bucket named %s, which may have been another"
                + " tenant's; take a new snapshot")
            .formatted(index, bucket.toStringUtf8());
    return Replies.error(ErrorCode.CURSOR_COMPACTED, why).toBuilder()
        .setCause(Cause.FORMER_BUCKET)
        .build();
  }

  private static boolean isTenant(String keyId, List<String> patterns) {
    return !keyId.isEmpty() && !patterns.isEmpty();
  }

  /** Returns the name of a bucket whose change in this entry the reader may not get, or null. */
  private static @Nullable ByteString findFormer(
      long index, Payload payload, ChangeFilter filter, Sight sight, NamespaceView view) {
    // For each bucket, a serial that its id cannot exceed if the changes are all its own.
    Map<ByteString, Long> bounds = new HashMap<>();
    for (Effect effect : payload.effects()) {
      RowKey row = effect.key();
      if (row.kind() == RowKind.BUCKET) {
        // What the entry has so far shown under this name was of a bucket that ends here.
        bounds.computeIfPresent(
            Keys.bucketOf(row.bytes()), (_, bound) -> index <= sight.index ? -1 : bound);
      }
      long bound = boundOf(row, index, payload, sight);
      if (bound != Long.MAX_VALUE && (filter.passes(row) || filter.passesAbsentDelete(row))) {
        bounds.merge(Keys.bucketOf(row.bytes()), bound, Math::min);
      }
    }
    return bounds.entrySet().stream()
        .filter(each -> !isThereSince(each.getValue(), each.getKey(), view))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /** Returns the greatest long for a change that the reader may get in any case. */
  private static long boundOf(RowKey row, long index, Payload payload, Sight sight) {
    if (row.kind().isRemoval() && UploadRows.idOf(row.bytes()) <= sight.serial) {
      return UploadRows.idOf(row.bytes());
    }
    return index <= sight.index ? payload.totals().serial() : Long.MAX_VALUE;
  }

  /** A bucket's id is the serial of its creation, or of a later update if it is very old. */
  private static boolean isThereSince(long serial, ByteString bucket, NamespaceView view) {
    return view.rows().get(Keys.bucket(bucket)) != null
        && (!RemovedBuckets.mayInclude(view.settings(), bucket)
            || BucketUsage.decode(bucket, view.rows().get(BucketUsage.key(bucket).bytes())).id()
                <= serial);
  }

  private static boolean hasRemovals(NamespaceView view, List<String> patterns) {
    for (byte[] start : ChangeFilter.limitedTo(patterns).starts()) {
      for (RowKind kind : List.of(RowKind.PART_REMOVAL, RowKind.WAITING_REMOVAL)) {
        byte[] from = kind.key(ByteString.copyFrom(start));
        try (StoreCursor rows = view.rows().cursor(from, Keys.afterPrefix(from, from.length))) {
          if (rows.next()) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
