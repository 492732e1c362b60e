package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.backup.BackupFile;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.ObjectMerge;
import quarry.meta.backup.Overlay;
import quarry.meta.client.Cursor;
import quarry.meta.namespace.Tally;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.SettingChange;
import quarry.meta.protocol.wire.StoredRow;
import quarry.meta.sort.RowSorter;

/**
 * The namespace, or one bucket, at an index of an archive: a base with the later changes laid over
 * it. Only buckets and settings are held in memory. It has one range, for one thread at a time.
 */
public final class ArchivedNamespace implements BackupSource, Closeable {
  private final Archive archive;
  private final Point base;
  private final long index;
  private final @Nullable String onlyBucket;
  private final SortedMap<String, ByteString> settings = new TreeMap<>();
  private final SortedMap<String, BucketRecord> buckets = new TreeMap<>();

  private final Overlay overlay;
  private final RowSorter changed;

  private final RowSorter changedOthers;
  private int otherRowsLevel;
  private @Nullable BucketRecord onlyBucketInBase;

  /** Known once the other rows have been scanned. */
  private OptionalLong otherRowsDigest = OptionalLong.empty();

  /** The last entry so far. An archive has none for an election, so it may end before the index. */
  private Point replayed;

  private long deletesKnownThrough;
  private long loggedObjects;
  private long loggedDigest;

  ArchivedNamespace(
      Archive archive,
      Point base,
      long index,
      @Nullable String onlyBucket,
      Overlay overlay,
      Path scratch)
      throws IOException {
    this.archive = archive;
    this.base = base;
    this.replayed = base;
    this.index = index;
    this.deletesKnownThrough = index;
    this.onlyBucket = onlyBucket;
    this.overlay = overlay;
    // Only a running archiver replays from nothing, and it must not need a larger heap for that.
    long bufferBytes = startsEmpty() ? RowSorter.BUFFER_BYTES / 12 : RowSorter.BUFFER_BYTES;
    this.changed = new RowSorter(scratch, bufferBytes, overlay::combine);
    this.changedOthers = new RowSorter(scratch, bufferBytes / 4, (_, later) -> later);
    try {
      readBaseHeader();
      archive.forEachEntry(base.index(), index, this::apply);
      if (onlyBucket != null && !buckets.containsKey(onlyBucket)) {
        throw new IllegalArgumentException(
            "there was no bucket '" + onlyBucket + "' at index " + index);
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** A log that has a first entry began with nothing, so it needs no base there. */
  private boolean startsEmpty() {
    return base.index() == 0 && !archive.bases().contains(base);
  }

  private void readBaseHeader() throws IOException {
    if (startsEmpty()) {
      return;
    }
    BaseFile stored = archive.stored(base);
    loggedObjects = stored.getObjects();
    loggedDigest = stored.getDigest();
    BackupFile.readHeader(
        archive.store.locationOf(stored),
        new BackupFile.Visitor() {
          @Override
          public void setting(String name, ByteString value) {
            settings.put(name, value);
          }

          @Override
          public void otherRowsLevel(int level) {
            otherRowsLevel = level;
          }

          @Override
          public void bucket(BucketRecord bucket) {
            if (isReplayed(bucket.getName())) {
              buckets.put(bucket.getName(), bucket);
            }
            if (bucket.getName().equals(onlyBucket)) {
              onlyBucketInBase = bucket;
            }
          }
        });
  }

  private void apply(ChangeEntry entry) throws IOException {
    replayed = Point.of(entry);
    loggedObjects = entry.getObjects();
    loggedDigest = entry.getDigest();
    for (SettingChange setting : entry.getSettingsList()) {
      settings.compute(setting.getName(), (_, _) -> setting.hasValue() ? setting.getValue() : null);
    }
    if (overlay instanceof Deletions deletions
        && deletions.mayMissDeleteIn(entry)
        && settings.containsKey(RemovedBuckets.ABSENT_DELETES)) {
      deletesKnownThrough = Math.min(deletesKnownThrough, entry.getIndex() - 1);
    }
    otherRowsLevel = Math.max(otherRowsLevel, entry.getOtherRowsLevel());
    for (StoredRow row : entry.getOtherRowsList()) {
      // Deleted objects need their parts. No id is reused, and the part set tells which were
      // unused.
      if (overlay.keepsUnchanged() || (OtherRows.isOfParts(row) && !row.getValue().isEmpty())) {
        changedOthers.add(row.getKey().toByteArray(), row.getValue().toByteArray());
      }
    }
    for (Change change :
        overlay instanceof Deletions deletions
            ? deletions.changesIn(entry)
            : entry.getChangesList()) {
      if (isReplayed(change.getBucket())) {
        apply(entry.getIndex(), change);
      }
    }
  }

  private void apply(long entryIndex, Change change) throws IOException {
    switch (change.getKind()) {
      case OBJECT ->
          changed.add(
              Keys.object(change.getBucketBytes(), change.getKey()),
              overlay.valueOf(entryIndex, change));
      case BUCKET_CREATED ->
          buckets.put(
              change.getBucket(),
              BucketRecord.newBuilder()
                  .setName(change.getBucket())
                  .setCreatedMs(change.getCreatedMs())
                  .build());
      case BUCKET_DELETED -> {
        // Deleted objects need their bucket back too.
        if (overlay.keepsUnchanged()) {
          buckets.remove(change.getBucket());
        }
      }
      case BUCKET_UPDATED, UPLOAD, PARTS_FREED, OLD_VERSION -> {} // The entry's other rows have it.
      case UNRECOGNIZED -> throw new IOException("a later release archived a change of a new kind");
    }
  }

  @Nullable BucketRecord onlyBucketInBase() {
    return onlyBucketInBase;
  }

  /** Gives a replay of {@link Deletions} its bucket, with all properties. Not during a scan. */
  void replace(BucketRecord bucket) throws IOException {
    buckets.put(
        bucket.getName(),
        BucketRecord.newBuilder()
            .setName(bucket.getName())
            .setCreatedMs(bucket.getCreatedMs())
            .build());
    for (StoredRow row : OtherRows.ofBucket(bucket)) {
      changedOthers.add(row.getKey().toByteArray(), row.getValue().toByteArray());
    }
  }

  /** Takes a key out of a replay of {@link Deletions}. Not during a scan. */
  void leaveOut(String bucket, ByteString key) throws IOException {
    changed.add(Keys.object(ByteString.copyFromUtf8(bucket), key), Deletions.leftOut());
  }

  /** Only all buckets together can be compared with the log. */
  private boolean isReplayed(String bucket) {
    return overlay.keepsUnchanged() || includes(bucket);
  }

  private boolean includes(String bucket) {
    return onlyBucket == null || onlyBucket.equals(bucket);
  }

  @Override
  public int otherRowsLevel() {
    return isWhole() ? otherRowsLevel : 0;
  }

  @Override
  public void scanOtherRows(RowSink rows) throws IOException {
    if (isWhole()) {
      mergeOtherRows(rows);
    } else {
      mergeOtherRows(
          row -> {
            BucketRecord part = OtherRows.asBucket(row);
            if (part == null
                ? OtherRows.isOfParts(row) || isIncludedVersion(row)
                : includes(part.getName())) {
              rows.accept(row);
            }
          });
    }
  }

  private boolean isIncludedVersion(StoredRow row) {
    BucketObjects version = overlay.keepsUnchanged() ? OtherRows.asOldVersion(row) : null;
    return version != null && includes(version.getBucket());
  }

  private void mergeOtherRows(RowSink rows) throws IOException {
    Tally tally = new Tally();
    OtherRowsMerge merge =
        new OtherRowsMerge(
            changedOthers.sorted(),
            row -> {
              tally.add(row);
              rows.accept(row);
            });
    readBaseOtherRows(merge);
    merge.finish();
    otherRowsDigest = OptionalLong.of(tally.digest());
  }

  void readBaseOtherRows(RowSink rows) throws IOException {
    if (startsEmpty()) {
      return;
    }
    try {
      BackupFile.readUpToObjects(
          archive.store.locationOf(archive.stored(base)),
          new BackupFile.Visitor() {
            @Override
            public void otherRow(StoredRow old) {
              // Unchecked, or a failure to write would be reported as damage to the base.
              Uncheck.accept(rows::accept, old);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Throws at the end if the result differs from the count and digest that the log had then. */
  @Override
  public void scan(int range, Runs runs) throws IOException {
    Tally tally = new Tally();
    buckets.values().forEach(tally::add);
    if (overlay.keepsUnchanged() && otherRowsDigest.isEmpty()) {
      mergeOtherRows(_ -> {});
    }
    tally.add(0, otherRowsDigest.orElse(0));
    ObjectMerge merge =
        new ObjectMerge(
            changed.sorted(),
            overlay,
            run -> {
              tally.add(run);
              if (includes(run.getBucket())) {
                runs.accept(run);
              }
            });
    readBaseObjects(merge);
    merge.finish();
    if (overlay.keepsUnchanged()
        && (tally.objects() != loggedObjects || tally.digest() != loggedDigest)) {
      throw new IOException(
          "the archive is damaged: the base at %s and the later changes do not lead to the log's count and digest at index %d"
              .formatted(base, index));
    }
  }

  private void readBaseObjects(Runs runs) throws IOException {
    if (startsEmpty()) {
      return;
    }
    try {
      archive.readBase(
          base,
          new BackupFile.Visitor() {
            @Override
            public void objects(BucketObjects old) {
              if (isReplayed(old.getBucket())) {
                // Unchecked, or a failure to write would be reported as damage to the base.
                Uncheck.accept(runs::accept, old);
              }
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public Optional<String> token() {
    return Optional.empty();
  }

  @Override
  public String clusterId() {
    return archive.clusterId();
  }

  @Override
  public long historyId() {
    return archive.historyId();
  }

  @Override
  public Cursor cursor() {
    Point at = index == archive.end().index() ? archive.end() : replayed;
    return archive.cursorAt(at.index(), at.hash());
  }

  @Override
  public long deletesKnownThrough() {
    return deletesKnownThrough;
  }

  @Override
  public long index() {
    return index;
  }

  @Override
  public boolean isWhole() {
    return onlyBucket == null && overlay.keepsUnchanged();
  }

  @Override
  public long loggedObjects() {
    return isWhole() ? loggedObjects : 0;
  }

  @Override
  public OptionalLong loggedDigest() {
    return isWhole() ? OptionalLong.of(loggedDigest) : OptionalLong.empty();
  }

  @Override
  public SortedMap<String, ByteString> settings() {
    return new TreeMap<>(settings);
  }

  @Override
  public List<BucketRecord> buckets() {
    return buckets.values().stream().filter(bucket -> includes(bucket.getName())).toList();
  }

  @Override
  public int ranges() {
    return 1;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(changed, changedOthers);
  }
}
