package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.StoredRow;
import quarry.meta.protocol.wire.Versioning;

/**
 * Works out which bucket some {@link Deletions} were from. A name can have several lives, each from
 * a creation to a removal. The deletes may span lives only if those had the same owner, quotas,
 * settings and {@code countBlobs}, since one export describes one bucket.
 */
final class BucketLives {
  /** Where a delete is in the log. */
  private record Delete(long index, long timeMs) {}

  private final Deletions deletions;
  private final String name;

  /** The present life, or null between two. */
  private BucketRecord.@Nullable Builder life;

  private boolean isMarked;

  /** The present life's first delete, which may be its own removal. */
  private @Nullable Delete first;

  /** At the present life's deletes of objects, once it has one. */
  private @Nullable Boolean countedBlobs;

  /** The earlier lives that had a delete. */
  private @Nullable BucketRecord ended;

  private Delete last = new Delete(0, 0);
  private Delete lastOfEnded = last;

  /** What is left of the entry's rows for this bucket's configuration and settings. */
  private final Deque<BucketRecord> rows = new ArrayDeque<>();

  /** Takes the bucket as the base has it, if it does. */
  BucketLives(Deletions deletions, String name, @Nullable BucketRecord inBase) {
    this.deletions = deletions;
    this.name = name;
    this.life = inBase == null ? null : inBase.toBuilder();
  }

  /** Takes any of the base's other rows. */
  void load(StoredRow row) throws IOException {
    BucketRecord part = partIn(row);
    if (part != null && part.getObjectModel()) {
      isMarked = true;
    } else if (part != null && life != null) {
      life.mergeFrom(part);
    }
  }

  /** Takes every later entry in order. */
  void follow(ChangeEntry entry) throws IOException {
    rows.clear();
    for (StoredRow row : entry.getOtherRowsList()) {
      BucketRecord part = partIn(row);
      if (part != null && part.getObjectModel()) {
        isMarked = true; // Even its removal shows that the name's blobs may live on elsewhere.
      } else if (part != null) {
        rows.add(part);
      }
    }
    for (Change change : entry.getChangesList()) {
      if (change.getBucket().equals(name)) {
        follow(new Delete(entry.getIndex(), entry.getTimeMs()), change);
      }
    }
  }

  /** The bucket to bring back, or the present one if it lost nothing. */
  BucketRecord finish() {
    BucketRecord present = life == null ? null : life.build();
    endLife();
    BucketRecord restored = ended == null ? present : ended;
    if (restored == null) {
      throw new IllegalArgumentException(
          "'%s' has been removed, but none of those deletes was of it".formatted(name));
    }
    return restored.toBuilder().setObjectModel(isMarked).build();
  }

  private void follow(Delete at, Change change) {
    if (change.getKind() == Change.Kind.BUCKET_CREATED) {
      endLife(); // A gap can hide a removal.
      life = BucketRecord.newBuilder().setName(name).setCreatedMs(change.getCreatedMs());
    } else if (life == null) {
      return;
    } else if (change.getKind() == Change.Kind.BUCKET_UPDATED) {
      update(life, change);
    } else if (change.getKind() == Change.Kind.BUCKET_DELETED) {
      if (deletions.include(at.index, change)) {
        note(at);
      }
      endLife();
    } else if (isVersioned(life)
        && (change.getKind() == Change.Kind.OBJECT || change.getKind() == Change.Kind.OLD_VERSION)
        && deletions.include(at.index, change)) {
      throw new IllegalArgumentException(
          ("'%s' kept versions at those deletes. Delete their markers by id to bring the objects"
                  + " back. For versions that were removed for good, export the bucket with --index"
                  + " %d, and import that in a migration, with --revive")
              .formatted(name, at.index - 1));
    } else if (change.getKind() == Change.Kind.OBJECT && deletions.include(at.index, change)) {
      boolean counts = life.getConfig().getCountBlobs();
      if (countedBlobs != null && countedBlobs != counts) {
        throw refusal("had countBlobs at only some of those deletes", last, at);
      }
      countedBlobs = counts;
      note(at);
    }
  }

  private static boolean isVersioned(BucketRecord.Builder bucket) {
    return bucket.getConfig().getVersioning() != Versioning.UNVERSIONED;
  }

  /** An update writes the settings before the configuration, and a removal deletes them after. */
  private void update(BucketRecord.Builder bucket, Change change) {
    Map<String, ByteString> settings = bucket.build().getSettingsMap();
    for (BucketRecord row; (row = rows.poll()) != null && !row.hasConfig(); ) {
      settings = row.getSettingsMap();
    }
    if (change.hasConfigAfter()) {
      bucket.setConfig(change.getConfigAfter()).clearSettings().putAllSettings(settings);
    }
  }

  private void note(Delete at) {
    first = first == null ? at : first;
    last = at;
  }

  private void endLife() {
    if (life != null && first != null) {
      if (countedBlobs != null && countedBlobs != life.getConfig().getCountBlobs()) {
        life.getConfigBuilder().setCountBlobs(countedBlobs);
      }
      if (ended != null && !propertiesOf(ended).equals(propertiesOf(life.build()))) {
        throw refusal(
            "was removed and made again between those deletes, with another owner, quota, setting"
                + " or countBlobs",
            lastOfEnded,
            first);
      }
      ended = life.build();
      lastOfEnded = last;
    }
    life = null;
    first = null;
    countedBlobs = null;
  }

  private static List<Object> propertiesOf(BucketRecord bucket) {
    BucketConfig config = bucket.getConfig().toBuilder().clearId().clearVersion().build();
    return List.of(config, bucket.getSettingsMap());
  }

  private IllegalArgumentException refusal(String why, Delete earlier, Delete later) {
    return new IllegalArgumentException(
        "'%s' %s, and one bucket cannot take the objects of both. Export the earlier ones with --until %s, or the later ones with --index %d"
            .formatted(name, why, Instant.ofEpochMilli(earlier.timeMs), later.index - 1));
  }

  private @Nullable BucketRecord partIn(StoredRow row) throws IOException {
    BucketRecord part = OtherRows.asBucket(row);
    return part != null && part.getName().equals(name) ? part : null;
  }
}
