package quarry.meta.cli;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.audit.Verifier;
import quarry.meta.ledgerview.audit.ViewExportFormat;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.protocol.Texts;

/** A row that {@code ledgerview verify} found to differ. Null stands for no row. */
record WrongRow(
    String view,
    Map<String, Object> key,
    @Nullable Map<String, Object> stored,
    @Nullable Map<String, Object> expected) {

  static WrongRow of(String view, Verifier.Difference difference) {
    Table table = difference.table();
    ViewRow either = difference.stored() != null ? difference.stored() : difference.expected();
    return new WrongRow(
        view,
        ViewExportFormat.named(table.key(), Objects.requireNonNull(either).key()),
        values(table, difference.stored()),
        values(table, difference.expected()));
  }

  String describe() {
    return "%s %s: stored %s, expected %s".formatted(view, text(key), text(stored), text(expected));
  }

  private static @Nullable Map<String, Object> values(Table table, @Nullable ViewRow row) {
    return row == null ? null : ViewExportFormat.named(table.values(), row.values());
  }

  private static String text(@Nullable Map<String, Object> cells) {
    return cells == null ? "no row" : Texts.escape(cells.toString());
  }
}
