package quarry.meta.transfer;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import quarry.meta.backup.Branch;
import quarry.meta.client.QuarryClient;

/**
 * Keeps a cluster's own exports from undoing what it has done since. Such a row is of an earlier
 * moment than anything stored, whatever the times say. The deletes since the export are read from
 * the change stream.
 *
 * <p>Any thread may ask, while that stream is not being read.
 */
final class OwnExports {
  static final String REMEDY = "; if its data is still there, --revive brings it back";

  /** Null if no row depends on them. */
  final @Nullable LoggedDeletes deletes;

  /** The cluster's log, and its index as the import began. */
  private final ExportFormat.Origin start;

  /**
   * @param revive whether rows may take free keys and make buckets, even if those were deleted
   * @param areTracked whether the format level logs the deletes of absent keys
   */
  OwnExports(
      QuarryClient client, Map<String, InputBucket> buckets, boolean revive, boolean areTracked) {
    this.start =
        new ExportFormat.Origin(client.clusterId(), client.historyId(), client.readIndex());
    List<ExportFormat.Origin> own =
        buckets.values().stream()
            .flatMap(bucket -> bucket.exports.stream())
            .filter(this::isOwn)
            .toList();
    OptionalLong first = own.stream().mapToLong(ExportFormat.Origin::index).min();
    OptionalLong known = own.stream().mapToLong(ExportFormat.Origin::deletesKnownThrough).min();
    this.deletes =
        first.isEmpty() || revive
            ? null
            : new LoggedDeletes(
                client,
                first.getAsLong(),
                buckets,
                bucket -> bucket.hasExportedObjects,
                areTracked ? known : OptionalLong.empty());
  }

  /** Marks an export of the cluster's history if the voters have since gone back to before it. */
  static ExportFormat.Origin place(ExportFormat.Origin export, QuarryClient client) {
    boolean isLost =
        export.sharesLogWith(new ExportFormat.Origin(client.clusterId(), client.historyId(), 0))
            && export.hash() != 0
            && Branch.of(export.cursor(), client) == Branch.LOST;
    return isLost ? export.asLost() : export;
  }

  /**
   * Another history is as good as another cluster. An export that names none counts as of this one,
   * unless it is from beyond the log.
   */
  private boolean isOwn(ExportFormat.Origin export) {
    return export.mayShareLogWith(start) && export.index() <= start.index();
  }

  boolean include(Row row) {
    return row.export() != null && isOwn(row.export());
  }

  /** Whether nothing but the cluster's own exports names the bucket. */
  boolean aloneName(InputBucket bucket) {
    return !bucket.namedElsewhere && bucket.exports.stream().allMatch(this::isOwn);
  }

  /** Returns why a missing bucket that they {@link #aloneName} may not be made, or null. */
  @Nullable String vetoOfBucket(String name, InputBucket bucket) {
    ExportFormat.Origin last =
        Collections.max(bucket.exports, Comparator.comparingLong(ExportFormat.Origin::index));
    return deletes == null ? null : ifDeleted("bucket", deletes.ofBucket(name), last);
  }

  /** As {@link #vetoOfBucket}, for a name that exists. Only a removal that was seen counts. */
  @Nullable String removalOfBucket(String name, InputBucket bucket) {
    return deletes == null || deletes.whyUnknown() != null ? null : vetoOfBucket(name, bucket);
  }

  /** See {@link Settlement.Veto}. */
  @Nullable String veto(String bucket, Row row, boolean keyIsStored) {
    ExportFormat.Origin export = row.export();
    if (export == null || !isOwn(export)) {
      return null;
    } else if (keyIsStored) {
      return "the key has been written since this cluster made the export" + doubt(export);
    } else if (deletes == null) {
      return null;
    }
    String ofKey = ifDeleted("key", deletes.ofKey(bucket, row), export);
    long againAt = deletes.ofAbsentKey(bucket, row);
    if (ofKey == null && againAt > export.deletesKnownThrough()) {
      return "the key was deleted again at index %s, which the archive does not show%s"
          .formatted(againAt, REMEDY);
    }
    // The name can go to another bucket while the import runs.
    return ofKey != null ? ofKey : ifDeleted("bucket", deletes.ofBucket(bucket), export);
  }

  private @Nullable String ifDeleted(String what, long deletedAt, ExportFormat.Origin export) {
    if (deletes != null && deletes.whyUnknown() != null) {
      return "the %s may have been deleted since the export was made, and %s%s"
          .formatted(what, deletes.whyUnknown(), REMEDY);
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
}
