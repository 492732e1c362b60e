package quarry.meta.ledgerview.view;

import java.util.List;

/**
 * Objects and bytes by bucket and storage class: the table that bills are made from. The bytes
 * include those of open uploads.
 */
public final class BucketUsage implements View {
  public static final String NAME = "bucket_usage";

  private static final Table TABLE =
      Table.totals(NAME, List.of(Column.text("bucket"), Column.text("storage_class")), "bytes");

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
