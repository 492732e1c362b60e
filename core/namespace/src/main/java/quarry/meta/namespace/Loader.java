package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.state.StorePosition;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.StoredRow;

/**
 * Fills an empty store with distinct rows of data, keeping their versions and times. The same input
 * gives the same namespace and digest, so each voter can load a backup for itself.
 */
public final class Loader {
  private static final int BATCH_ROWS = 1000;

  /**
   * New versions and session ids start this far above the loaded ones, beyond any that the source
   * cluster gave out afterwards: 20,000 writes a second take over a year to get there. The first
   * leader moves them on again, so that two restores of one backup give different versions.
   */
  private static final long SERIAL_GAP = 1L << 40;

  private final OrderedStore store;
  private final List<Row> batch = new ArrayList<>();
  private long newestVersion;
  private final Tally tally = new Tally();
  private final LoadedUsage usage = new LoadedUsage();

  public Loader(OrderedStore store) {
    this.store = store;
  }

  public void add(BucketRecord bucket) {
    putData(tally.add(bucket));
  }

  public void add(ByteString bucket, ObjectRecord object) {
    newestVersion = Math.max(newestVersion, object.getVersion());
    putData(tally.add(bucket, object));
  }

  public void add(StoredRow other) {
    putData(tally.add(other));
  }

  public void addSetting(String name, ByteString value) {
    put(Settings.toRow(new PayloadExtension.Setting(name, value)));
  }

  /** The digest of what has been added. */
  public long digest() {
    return tally.digest();
  }

  /** Makes the store stand at an index. The caller must still flush it. */
  public void finish(long index, byte[] stateMetadata) {
    long serial = usage.finish(Math.max(newestVersion, usage.highestId()) + SERIAL_GAP, this::put);
    Totals totals = new Totals(0, 0, serial, tally.objects(), tally.digest());
    batch.add(new StorePosition(index, stateMetadata, totals, 0).toRow());
    store.write(batch);
  }

  private void putData(Row row) {
    usage.add(row.key(), requireNonNull(row.value()));
    put(row);
  }

  private void put(Row row) {
    batch.add(row);
    if (batch.size() == BATCH_ROWS) {
      store.write(batch);
      batch.clear();
    }
  }
}
