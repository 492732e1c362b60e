package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Keeps a cluster's own exports from undoing what it has done since. Such a row is of an earlier
 * moment than anything stored, whatever the times say. A deleted key leaves no trace in the
 * namespace, so the deletes since the export are read from the change stream.
 *
 * <p>Any thread may ask, while no other call is under way.
 */
final class OwnExports {
  private static final String REMEDY = "; if its data is still there, --revive brings it back";
  private static final Duration WAIT = Duration.ofSeconds(1);
  private static final int MAX_BYTES = 64 << 20;
  private static final int KEY_OVERHEAD_BYTES = 160;

  private record Name(String bucket, ByteString key) {}

  private final QuarryClient client;
  private final Map<String, InputBucket> buckets;

  /** The cluster's log, and its index as the import began. */
  private final ExportFormat.Origin start;

  /** The index of each bucket's latest delete. */
  private final Map<String, Long> deletedBuckets = new HashMap<>();

  /** The index of each key's latest delete. */
  private final Map<Name, Long> deleted = new HashMap<>();

  /** The rows that were let through to free keys since the stream was last read. */
  private final Map<Name, Row> admitted = new ConcurrentHashMap<>();

  private @Nullable ChangeStream changes;

  /** Why the deletes are not known, once they are not. */
  private @Nullable String blindness;

  private long bytes;

  /**
   * @param revive whether rows may take free keys and make buckets, even if those were deleted
   */
  OwnExports(QuarryClient client, Map<String, InputBucket> buckets, boolean revive) {
    this.client = client;
    this.start =
        new ExportFormat.Origin(client.clusterId(), client.historyId(), client.readIndex());
    this.buckets = buckets;
    OptionalLong first =
        buckets.values().stream()
            .flatMap(bucket -> bucket.exports.stream())
            .filter(this::isOwn)
            .mapToLong(ExportFormat.Origin::index)
            .min();
    if (first.isPresent() && !revive) {
      changes =
          client.changesAfter(
              new Cursor(start.clusterId(), start.historyId(), first.getAsLong(), 0));
    }
  }

  /**
   * Another history is as good as another cluster. An export that names none counts as of this one,
   * unless it is from beyond the log.
   */
  private boolean isOwn(ExportFormat.Origin export) {
    return export.mayShareLogWith(start) && export.index() <= start.index();
  }

  /** Whether nothing but the cluster's own exports names the bucket. */
  boolean aloneName(InputBucket bucket) {
    return !bucket.namedElsewhere && bucket.exports.stream().allMatch(this::isOwn);
  }

  /** Returns why a missing bucket that they {@link #aloneName} may not be made, or null. */
  @Nullable String vetoOfBucket(String name, InputBucket bucket) {
    ExportFormat.Origin last =
        Collections.max(bucket.exports, Comparator.comparingLong(ExportFormat.Origin::index));
    return ifDeleted("bucket", deletedBuckets.getOrDefault(name, 0L), last);
  }

  private @Nullable String ifDeleted(String what, long deletedAt, ExportFormat.Origin export) {
    if (blindness != null) {
      return "the %s may have been deleted since the export was made, and %s%s"
          .formatted(what, blindness, REMEDY);
    } else if (deletedAt > export.index()) {
      return "the %s was deleted at index %s, after the export was made%s%s"
          .formatted(what, deletedAt, doubt(export), REMEDY);
    }
    return null;
  }

  private String doubt(ExportFormat.Origin export) {
    return export.sharesLogWith(start)
        ? ""
        : " (unless that was before a restore: it names no history)";
  }

  boolean followsDeletes() {
    return changes != null;
  }

  /** See {@link Settlement.Veto}. */
  @Nullable String veto(String bucket, Row row, boolean keyIsStored) {
    ExportFormat.Origin export = row.export();
    if (export == null || !isOwn(export)) {
      return null;
    } else if (keyIsStored) {
      return "the key has been written since this cluster made the export" + doubt(export);
    }
    Name name = new Name(bucket, row.state().record().getKey());
    String objection = ifDeleted("key", deleted.getOrDefault(name, 0L), export);
    if (objection == null && changes != null) {
      admitted.put(name, row);
    }
    return objection;
  }

  /**
   * Reads the deletes up to now. No write can be made conditional on them, so this also reports the
   * rows that may have been stored just after one.
   */
  ImportCounts catchUp() {
    ImportCounts raced = new ImportCounts();
    long end = changes == null ? 0 : client.readIndex();
    try {
      while (changes != null && changes.cursor().index() < end) {
        for (ChangeEntry entry : changes.next(WAIT)) {
          entry.getChangesList().forEach(change -> note(entry.getIndex(), change, raced));
        }
        if (bytes > MAX_BYTES) {
          goBlind("too many have been to keep track of");
        }
      }
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
      goBlind("the cluster's log no longer goes back that far");
    }
    admitted.clear();
    return raced;
  }

  private void note(long index, Change change, ImportCounts raced) {
    InputBucket bucket = buckets.get(change.getBucket());
    if (bucket == null || bucket.exports.isEmpty()) {
      return;
    } else if (change.getKind() != Change.Kind.OBJECT) {
      if (change.getKind() == Change.Kind.BUCKET_DELETED) {
        deletedBuckets.put(change.getBucket(), index);
      }
      return;
    } else if (!bucket.hasExportedObjects) {
      return;
    }
    Name name = new Name(change.getBucket(), change.getKey());
    if (!change.hasAfter()) {
      bytes += deleted.put(name, index) == null ? name.key.size() + KEY_OVERHEAD_BYTES : 0;
      return;
    }
    Row row = admitted.get(name);
    if (row != null
        && !change.hasBefore()
        && change.getAfter().getModifiedMs() == row.state().record().getModifiedMs()) {
      admitted.remove(name);
      if (row.export() != null && deleted.getOrDefault(name, 0L) > row.export().index()) {
        raced.storedInDoubt(row.place(), "another writer had just deleted the key");
      }
    }
  }

  private void goBlind(String why) {
    blindness = why;
    changes = null;
    deleted.clear();
  }
}
