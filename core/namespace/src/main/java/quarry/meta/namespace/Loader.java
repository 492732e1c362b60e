package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.state.StorePosition;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.write.KnownClasses;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.StoredRow;
import quarry.meta.protocol.wire.UpdateBucket;

/**
 * Turns distinct records into the rows of a new store, keeping their versions and times, and works
 * out the rows that describe them. The same input gives the same rows however it is divided among
 * loaders, so each voter can load for itself. For one thread.
 */
public final class Loader {
  /**
   * New versions and session ids start this far above the loaded ones, beyond any that the source
   * cluster gave out afterwards: 20,000 writes a second take over a year to get there. The first
   * leader moves them on again, so that two restores of one backup give different versions.
   */
  private static final long SERIAL_GAP = 1L << 40;

  private final Consumer<Row> rows;
  private final Tally tally = new Tally();
  private final LoadedUsage usage = new LoadedUsage();
  private final LoadedBlobs blobs = new LoadedBlobs();
  private final SortedSet<String> classes = new TreeSet<>();
  private final SortedMap<String, ByteString> settings = new TreeMap<>();
  private long newestVersion;

  public Loader(Consumer<Row> rows) {
    this.rows = rows;
  }

  /** Writes to an empty store, which the caller must flush. */
  public Loader(OrderedStore store) {
    this(row -> store.write(List.of(row)));
  }

  public void add(BucketRecord bucket) {
    putData(tally.add(bucket));
  }

  public void add(ByteString bucket, ObjectRecord object) {
    putData(tally.add(bucket, object));
  }

  public void add(StoredRow other) {
    putData(tally.add(other));
  }

  /** Takes a row of data in its stored form. */
  public void add(Row data) {
    tally.add(data);
    putData(data);
  }

  /** Gives buckets their owners, quotas and settings, and ids from {@code firstId} up. */
  public void addConfigs(SortedMap<String, UpdateBucket> configs, long firstId) {
    List<Row> opaque = new ArrayList<>();
    long id = firstId;
    for (Map.Entry<String, UpdateBucket> each : configs.entrySet()) {
      ByteString bucket = ByteString.copyFromUtf8(each.getKey());
      requireOnlyConfig(each.getKey(), each.getValue());
      BucketConfig.Builder config = BucketConfig.newBuilder().setId(id++).setVersion(1);
      byte[] value = BucketConfigs.updated(config, each.getValue()).toByteArray();
      add(new Row(BucketConfigs.key(bucket).bytes(), value));
      Map<String, ByteString> given = new TreeMap<>(each.getValue().getSettingsMap());
      given.values().removeIf(ByteString::isEmpty);
      if (!given.isEmpty()) {
        opaque.add(
            new Row(
                BucketConfigs.settingsKey(bucket).bytes(), BucketConfigs.encodeSettings(given)));
      }
    }
    opaque.forEach(this::add);
  }

  /** Gives the object this version and time, whatever its record says. */
  public void add(ByteString bucket, ObjectRecord object, long version, long modifiedMs) {
    add(new Row(Keys.object(bucket, object.getKey()), Records.encode(object, version, modifiedMs)));
  }

  /** Drops the claim to know every removed bucket: those made after the backup are gone too. */
  public void addSetting(String name, ByteString value) {
    if (!name.equals(RemovedBuckets.SINCE)) {
      settings.put(name, value);
    }
  }

  /** Takes over what another loader has counted, so that this one can finish for both. */
  public void include(Loader other) {
    tally.add(other.tally.objects(), other.tally.digest());
    usage.include(other.usage);
    blobs.include(other.blobs);
    settings.putAll(other.settings);
    other.classes.forEach(this::noteClass);
    newestVersion = Math.max(newestVersion, other.newestVersion);
  }

  /** Makes the objects' storage classes known, which spares the first leader a pass over them. */
  public void endClassSurvey() {
    settings.putAll(KnownClasses.afterSurvey(Settings.none().withAll(settings), classes).under(""));
  }

  public long objects() {
    return tally.objects();
  }

  /** The digest of what has been added. */
  public long digest() {
    return tally.digest();
  }

  /** Writes the settings, the buckets' totals, and last the row that puts the store at an index. */
  public void finish(long index, byte[] stateMetadata) {
    blobs.requireExact();
    settings.entrySet().stream()
        .map(each -> Settings.toRow(new PayloadExtension.Setting(each.getKey(), each.getValue())))
        .sorted(Comparator.comparing(Row::key, Arrays::compareUnsigned))
        .forEach(rows);
    long serial = usage.finish(Math.max(newestVersion, usage.highestId()) + SERIAL_GAP, rows);
    Totals totals = new Totals(0, 0, serial, tally.objects(), tally.digest());
    rows.accept(new StorePosition(index, stateMetadata, totals, 0).toRow());
  }

  /** The caller adds the rows of shared blobs. Any other property needs the write path. */
  private static void requireOnlyConfig(String bucket, UpdateBucket update) {
    UpdateBucket.Builder rest =
        update.toBuilder()
            .clearOwner()
            .clearQuotaBytes()
            .clearQuotaObjects()
            .clearSettings()
            .clearCountBlobs()
            .clearObjectModel();
    if (!rest.build().equals(UpdateBucket.getDefaultInstance())) {
      throw new IllegalArgumentException(
          "the bucket " + bucket + " has more than an owner, quotas and settings; use 'import'");
    }
  }

  private void putData(Row row) {
    byte[] value = requireNonNull(row.value());
    if (RowKind.of(row.key()).codec() instanceof RowCodec.Holder) {
      newestVersion = Math.max(newestVersion, Records.version(value));
      noteClass(Records.storageClass(value, value.length));
    }
    newestVersion = Math.max(newestVersion, RowKind.of(row.key()).codec().versionInKey(row.key()));
    usage.add(row.key(), value);
    blobs.add(row.key(), value);
    rows.accept(row);
  }

  /**
   * Keeps the first names in order, so that the choice does not depend on how rows were divided.
   */
  private void noteClass(String name) {
    if (!StorageClasses.OF_S3.contains(name)
        && classes.add(name)
        && classes.size() > Limits.STORAGE_CLASSES) {
      classes.removeLast();
    }
  }
}
