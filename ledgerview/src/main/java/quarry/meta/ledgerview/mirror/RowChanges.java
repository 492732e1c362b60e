package quarry.meta.ledgerview.mirror;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.ledgerview.view.StoredObject;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.ScanPage;

/**
 * The net effect on a view of some scanned objects and changes: at most one change per row.
 * Snapshots and the log both pass through here, so they cannot map an object differently. For one
 * thread.
 */
public final class RowChanges {
  private final View view;
  private final Table table;
  private final Map<List<Object>, Sums> totals = new HashMap<>();
  private final Map<List<Object>, List<Object>> objects = new HashMap<>();

  /** One instance of each name, so that hashing and sorting rows touch little memory. */
  private final Map<String, String> bucketNames = new HashMap<>();

  public RowChanges(View view) {
    this.view = view;
    this.table = view.table();
  }

  /** Adds every object of a page, and returns how many there were. */
  public int add(ScanPage page) {
    int count = 0;
    for (BucketObjects bucket : page.getBucketsList()) {
      for (ObjectRecord record : bucket.getObjectsList()) {
        map(bucket.getBucket(), record.getKey(), record, 1);
      }
      count += bucket.getObjectsCount();
    }
    return count;
  }

  /** Changes to one key must arrive in the log's order. */
  public void apply(Change change) {
    String bucket = bucketNames.computeIfAbsent(change.getBucket(), name -> name);
    if (change.hasBefore()) {
      map(bucket, change.getKey(), change.getBefore(), -1);
    }
    if (change.hasAfter()) {
      map(bucket, change.getKey(), change.getAfter(), 1);
    }
  }

  /** The number of rows touched. */
  public int size() {
    return totals.size() + objects.size();
  }

  /** Returns the changes in key order, which keeps a B-tree's pages warm, and forgets them. */
  public List<Row> drain() {
    List<Row> rows = new ArrayList<>(size());
    totals.forEach(
        (key, sums) -> {
          if (!sums.allZero()) {
            rows.add(new Row(key, sums.cells()));
          }
        });
    objects.forEach((key, values) -> rows.add(new Row(key, values)));
    totals.clear();
    objects.clear();
    bucketNames.clear();
    rows.sort((a, b) -> Row.compareKeys(a.key(), b.key()));
    return rows;
  }

  private void map(String bucket, ByteString key, ObjectRecord record, int sign) {
    StoredObject object =
        new StoredObject(
            bucket,
            key,
            record.getSize(),
            record.getEtag(),
            StorageClasses.of(record),
            record.getModifiedMs(),
            record.getVersion());
    if (table.kind() == Table.Kind.TOTALS) {
      view.map(object, cells -> addToTotals(cells, sign));
    } else {
      view.map(object, cells -> replaceRow(object, cells, sign));
    }
  }

  private void addToTotals(Object[] cells, int sign) {
    int keyCells = table.key().size();
    int sumCount = table.values().size();
    checkCount(cells, keyCells + sumCount - 1);
    List<Object> key = Arrays.asList(Arrays.copyOf(cells, keyCells));
    Sums sums = totals.get(key);
    if (sums == null) {
      sums = new Sums(sumCount);
      totals.put(key, sums);
    }
    sums.add(0, sign);
    for (int i = 1; i < sumCount; i++) {
      sums.add(i, Math.multiplyExact((Long) cells[keyCells + i - 1], sign));
    }
  }

  private void replaceRow(StoredObject object, Object[] cells, int sign) {
    checkCount(cells, table.values().size());
    objects.put(List.of(object.bucket(), object.key()), sign > 0 ? List.of(cells) : List.of());
  }

  private void checkCount(Object[] cells, int expected) {
    if (cells.length != expected) {
      throw new IllegalArgumentException(
          "%s emitted %d columns, not %d".formatted(table.name(), cells.length, expected));
    }
  }
}
