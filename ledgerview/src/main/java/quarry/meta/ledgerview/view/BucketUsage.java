package quarry.meta.ledgerview.view;

import java.util.List;

/** Objects and bytes by bucket and storage class: the table that bills are made from. */
public final class BucketUsage implements View {
  private static final Table TABLE =
      Table.totals(
          "bucket_usage", List.of(Column.text("bucket"), Column.text("storage_class")), "bytes");

  @Override
  public Table table() {
    return TABLE;
  }

  @Override
  public boolean needsOnlyUsage() {
    return true;
  }

  @Override
  public void map(StoredObject object, Rows rows) {
    rows.emit(object.bucket(), object.storageClass(), object.size());
  }
}
