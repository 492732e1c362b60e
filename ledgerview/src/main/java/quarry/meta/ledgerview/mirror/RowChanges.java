package quarry.meta.ledgerview.mirror;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import quarry.meta.ledgerview.view.StoredObject;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.UsageReader;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.OldVersionSum;
import quarry.meta.protocol.wire.ScanPage;

/**
 * The net effect on a view of some scanned objects and changes: at most one change per row.
 * Snapshots and the log both pass through here, so they cannot map an object differently. For one
 * thread.
 */
public final class RowChanges {
  private static final int USUAL_KEY_BYTES = 128;

  /** See {@link OldVersionSum#getLargeUnits}. */
  private static final long LARGE_UNIT_BYTES = 1L << 62;

  private final View view;
  private final Table table;

  private final Map<List<Object>, List<Object>> objects = new HashMap<>();

  private ViewTotals totals;
  private long objectBytes;

  public RowChanges(View view) {
    this.view = view;
    this.table = view.table();
    this.totals = new ViewTotals(table);
  }

  /** Adds every object of a page, and returns how many there were. */
  public int add(ScanPage page) {
    int count =
        UsageReader.read(
            page.getUsage(),
            (bucket, key, size, name) -> map(StoredObject.usage(bucket, key, size, name), 1));
    for (BucketObjects bucket : page.getBucketsList()) {
      for (ObjectRecord record : bucket.getObjectsList()) {
        map(bucket.getBucket(), record.getKey(), record, 1);
      }
      count += bucket.getObjectsCount();
    }
    for (BucketObjects bucket : page.getUploadsList()) {
      bucket.getObjectsList().forEach(upload -> addUpload(bucket.getBucket(), upload, 1));
    }
    for (OldVersionSum sum : page.getOldVersionsList()) {
      addOldVersions(sum.getBucket(), sum.getStorageClass(), sum.getVersions(), sum.getBytes(), 1);
      for (long unit = 0; unit < sum.getLargeUnits(); unit++) {
        addOldVersions(sum.getBucket(), sum.getStorageClass(), 0, LARGE_UNIT_BYTES, 1);
      }
    }
    return count;
  }

  /** Changes to one key must arrive in the log's order. */
  public void apply(Change change) {
    String bucket = change.getBucket();
    ObjIntConsumer<ObjectRecord> add =
        switch (change.getKind()) {
          case OBJECT -> (record, sign) -> map(bucket, change.getKey(), record, sign);
          case OLD_VERSION ->
              (record, sign) ->
                  addOldVersions(
                      bucket,
                      StorageClasses.of(record),
                      record.getDeleteMarker() ? 0 : 1,
                      record.getSize(),
                      sign);
          case UPLOAD -> (record, sign) -> addUpload(bucket, record, sign);
          case BUCKET_CREATED, BUCKET_UPDATED, BUCKET_DELETED, PARTS_FREED -> (_, _) -> {};
          case UNRECOGNIZED -> throw new IllegalArgumentException("a change of an unknown kind");
        };
    if (change.hasBefore()) {
      add.accept(change.getBefore(), -1);
    }
    if (change.hasAfter()) {
      add.accept(change.getAfter(), 1);
    }
  }

  /**
   * The number of rows touched, or of usual rows that would take as much memory if that is more.
   */
  public int size() {
    long bytes = totals.keyBytes() + objectBytes;
    return (int) Math.max(totals.size() + objects.size(), bytes / USUAL_KEY_BYTES);
  }

  /** Returns the changes in key order, which keeps a B-tree's pages warm, and forgets them. */
  public List<ViewRow> drain() {
    if (table.kind() == Table.Kind.TOTALS) {
      ViewTotals batch = totals;
      totals = new ViewTotals(table);
      return batch.rows();
    }
    List<ViewRow> rows = new ArrayList<>(objects.size());
    objects.forEach((key, values) -> rows.add(new ViewRow(key, values)));

    objects.clear();
    objectBytes = 0;

    rows.sort((a, b) -> ViewRow.compareKeys(a.key(), b.key()));
    return rows;
  }

  private void addOldVersions(
      String bucket, String storageClass, long versions, long bytes, int sign) {
    if (table.countsUploads() && (versions > 0 || bytes > 0)) {
      view.map(
          StoredObject.usage(bucket, ByteString.EMPTY, bytes, storageClass),
          cells -> totals.add(cells, sign, versions));
    }
  }

  private void addUpload(String bucket, ObjectRecord upload, int sign) {
    if (table.countsUploads() && upload.getSize() != 0) {
      view.map(
          StoredObject.usage(bucket, ByteString.EMPTY, upload.getSize(), StorageClasses.of(upload)),
          cells -> totals.add(cells, sign, 0));
    }
  }

  private void map(String bucket, ByteString key, ObjectRecord record, int sign) {
    long size = record.getSize();
    String storageClass = StorageClasses.of(record);
    map(
        view.needsOnlyUsage()
            ? StoredObject.usage(bucket, key, size, storageClass)
            : new StoredObject(
                bucket,
                key,
                size,
                record.getEtag(),
                storageClass,
                record.getModifiedMs(),
                record.getVersion()),
        sign);
  }

  private void map(StoredObject object, int sign) {
    try {
      if (table.kind() == Table.Kind.TOTALS) {
        view.map(object, cells -> addToTotals(cells, sign));
      } else {
        view.map(object, cells -> replaceRow(object, cells, sign));
      }
    } catch (Throwable failure) {
      // Errors too: a missing class or a deep recursion in one view must not end the others.
      throw new ViewFailedException(table.name(), object, failure);
    }
  }

  private void addToTotals(Object[] cells, int sign) {
    checkCount(cells, table.key().size() + table.values().size() - 1);
    totals.add(cells, sign, 1);
  }

  private void replaceRow(StoredObject object, Object[] cells, int sign) {
    checkCount(cells, table.values().size());
    for (int i = 0; i < cells.length; i++) {
      table.values().get(i).check(cells[i]);
    }
    List<Object> key = List.of(object.bucket(), object.key());
    if (objects.put(key, sign > 0 ? List.of(cells) : List.of()) == null) {
      objectBytes += object.keyBytes().size();
    }
  }

  private void checkCount(Object[] cells, int expected) {
    if (cells.length != expected) {
      throw new IllegalArgumentException(
          "it emitted " + cells.length + " columns, not " + expected);
    }
  }
}
