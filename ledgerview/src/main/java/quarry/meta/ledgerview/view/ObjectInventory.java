package quarry.meta.ledgerview.view;

/** One row per object, for SQL over the namespace. */
public final class ObjectInventory implements View {
  private static final Table TABLE =
      Table.perObject(
          "objects",
          Column.number("size"),
          Column.text("etag"),
          Column.text("storage_class"),
          Column.number("modified_ms"),
          Column.number("version"));

  @Override
  public Table table() {
    return TABLE;
  }

  @Override
  public void map(StoredObject object, Rows rows) {
    rows.emit(
        object.size(), object.etag(), object.storageClass(), object.modifiedMs(), object.version());
  }
}
