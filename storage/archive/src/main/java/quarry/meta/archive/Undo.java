package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import quarry.meta.archive.Holder.Fate;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.StoredRow;
import quarry.meta.sort.RowSorter;

/**
 * Chooses what undoing some {@link Deletions} brings back. The invariant: nothing passes between
 * two lives of a bucket, or two holders of a blob, unless a count or the operator covers it. {@link
 * BucketLives} keeps the first half, and {@link LocationClashes} the second. For one use.
 */
final class Undo {
  private final Archive archive;
  private final Point base;
  private final Deletions deletions;
  private final String bucket;
  private final Path scratch;
  private final long end;

  /** How many changes have been followed. */
  private long position;

  Undo(Archive archive, Point base, Deletions deletions, String bucket, Path scratch) {
    this.archive = archive;
    this.base = base;
    this.deletions = deletions;
    this.bucket = bucket;
    this.scratch = scratch;
    this.end = archive.end().index();
  }

  /** See {@link Archive#deletedBetween}. */
  ArchivedNamespace replay(SharedLocations shared, Consumer<String> onLeftOut) throws IOException {
    ArchivedNamespace deleted =
        new ArchivedNamespace(archive, base, end, bucket, deletions, scratch);
    try (LocationClashes clashes = new LocationClashes(scratch)) {
      if (shared != SharedLocations.KEEP) {
        deleted.scan(
            0,
            run -> {
              for (ObjectRecord object : run.getObjectsList()) {
                clashes.addRestored(bucket, object);
              }
            });
      }
      if (!clashes.isEmpty()) {
        deleted.scanOtherRows(clashes::findPart);
        addParts(deleted, clashes);
        addLiveHolders(clashes);
      }
      BucketRecord restored = followLog(deleted, clashes);
      deleted.replace(restored);
      BlobRule rule = BlobRule.of(restored.getObjectModel(), restored.getConfig().getCountBlobs());
      leaveOut(deleted, clashes, rule, shared, onLeftOut);
      return deleted;
    } catch (IOException | RuntimeException e) {
      deleted.close();
      throw e;
    }
  }

  /** An upload holds a location from the moment that any part has it, even one that is replaced. */
  private void addParts(ArchivedNamespace deleted, LocationClashes clashes) throws IOException {
    deleted.readBaseOtherRows(clashes::addPart);
    archive.forEachEntry(
        base.index(),
        end,
        entry -> {
          for (StoredRow row : entry.getOtherRowsList()) {
            if (!row.getValue().isEmpty()) {
              clashes.addPart(row);
            }
          }
        });
  }

  private void addLiveHolders(LocationClashes clashes) throws IOException {
    if (archive.baseFor(end).isEmpty()) {
      throw new IllegalArgumentException(
          "the archive cannot tell which keys have those objects' locations now, because the base"
              + " after its gap is not complete yet. Export again once it is");
    }
    try (ArchivedNamespace live = archive.namespaceAt(end, scratch)) {
      BlobRules rules = new BlobRules();
      live.scanOtherRows(
          row -> {
            rules.load(row);
            clashes.addPart(row);
          });
      live.scanOtherRows(
          row -> {
            BucketObjects upload = OtherRows.asUpload(row);
            BucketObjects holder = upload != null ? upload : OtherRows.asOldVersion(row);
            if (holder != null) {
              addLive(holder, rules, clashes);
            }
          });
      live.scan(0, run -> addLive(run, rules, clashes));
    }
  }

  private static void addLive(BucketObjects run, BlobRules rules, LocationClashes clashes)
      throws IOException {
    BlobRule rule = rules.of(run.getBucket());
    for (ObjectRecord record : run.getObjectsList()) {
      ByteString name = Holder.nameOf(run.getBucket(), record.getKey());
      clashes.add(record, new Holder(name, record.getVersion(), rule, Holder.LIVE, Fate.STANDS));
    }
  }

  /** Adds the holders that have ended since the base, and returns the bucket to bring back. */
  private BucketRecord followLog(ArchivedNamespace deleted, LocationClashes clashes)
      throws IOException {
    BucketLives lives = new BucketLives(deletions, bucket, deleted.onlyBucketInBase());
    BlobRules rules = new BlobRules();
    deleted.readBaseOtherRows(
        row -> {
          lives.load(row);
          rules.load(row);
        });
    archive.forEachEntry(
        base.index(),
        end,
        entry -> {
          lives.follow(entry);
          addEndedHolders(entry, rules, clashes);
        });
    return lives.finish();
  }

  private void addEndedHolders(ChangeEntry entry, BlobRules rules, LocationClashes clashes)
      throws IOException {
    for (StoredRow row : entry.getOtherRowsList()) {
      rules.followMark(row);
    }
    for (Change change : entry.getChangesList()) {
      rules.follow(change);
      position++;
      if (change.hasBefore()) {
        boolean isDeleted =
            change.getKind() == Change.Kind.OBJECT && deletions.include(entry.getIndex(), change);
        clashes.add(
            change.getBefore(),
            new Holder(
                Holder.nameOf(change.getBucket(), change.getKey()),
                change.getBefore().getVersion(),
                rules.of(change.getBucket()),
                position,
                isDeleted ? Fate.DELETED : Fate.STANDS));
      }
    }
  }

  private void leaveOut(
      ArchivedNamespace deleted,
      LocationClashes clashes,
      BlobRule rule,
      SharedLocations shared,
      Consumer<String> onLeftOut)
      throws IOException {
    // An object may clash in many of its parts.
    try (RowSorter once = new RowSorter(scratch, RowSorter.BUFFER_BYTES / 4, (first, _) -> first)) {
      clashes.forEach(
          rule,
          (holder, later) -> {
            shared.requireSkip(holder.name().toStringUtf8(), later.name().toStringUtf8());
            once.add(holder.name().toByteArray(), later.name().toByteArray());
          });
      RowSorter.Rows rows = once.sorted();
      for (RowSorter.Item row; (row = rows.next()) != null; ) {
        ByteString name = ByteString.copyFrom(row.key());
        deleted.leaveOut(bucket, name.substring(Holder.nameOf(bucket, ByteString.EMPTY).size()));
        onLeftOut.accept(
            SharedLocations.describe(
                name.toStringUtf8(), ByteString.copyFrom(row.value()).toStringUtf8()));
      }
    }
  }
}
