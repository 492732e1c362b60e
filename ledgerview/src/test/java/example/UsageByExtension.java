package example;

import java.util.List;
import quarry.meta.ledgerview.view.Column;
import quarry.meta.ledgerview.view.StoredObject;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;

/** Makes usage_by_extension(bucket, extension, objects, bytes). */
public final class UsageByExtension implements View {
  @Override
  public Table table() {
    return Table.totals(
        "usage_by_extension", List.of(Column.text("bucket"), Column.anyText("extension")), "bytes");
  }

  @Override
  public void map(StoredObject object, Rows rows) {
    String key = object.key();
    int dot = key.lastIndexOf('.');
    if (dot > key.lastIndexOf('/')) {
      rows.emit(object.bucket(), key.substring(dot + 1), object.size());
    }
  }
}
