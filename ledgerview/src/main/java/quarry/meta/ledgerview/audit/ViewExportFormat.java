package quarry.meta.ledgerview.audit;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.view.Column;
import quarry.meta.ledgerview.view.Table;

/** How an export writes one view. */
public enum ViewExportFormat {
  /**
   * RFC 4180, with a header. Text that a spreadsheet would run as a formula gets a leading
   * apostrophe, as does text that starts with one: dropping one leading apostrophe restores it.
   */
  CSV {
    @Override
    long write(Table table, RowCursor rows, Writer out) throws IOException {
      out.write(table.columns().stream().map(Column::name).collect(joining(",", "", "\r\n")));
      long count = 0;
      for (ViewRow row = rows.next(); row != null; row = rows.next(), count++) {
        out.write(
            row.cells().stream().map(ViewExportFormat::csvCell).collect(joining(",", "", "\r\n")));
      }
      return count;
    }
  },

  /** An array with one object per row, each on its own line. */
  JSON {
    @Override
    long write(Table table, RowCursor rows, Writer out) throws IOException {
      out.write('[');
      long count = 0;
      for (ViewRow row = rows.next(); row != null; row = rows.next(), count++) {
        out.write(count == 0 ? "\n" : ",\n");
        out.write(MAPPER.writeValueAsString(named(table.columns(), row.cells())));
      }
      out.write("\n]\n");
      return count;
    }
  };

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Returns the number of rows. */
  abstract long write(Table table, RowCursor rows, Writer out) throws IOException;

  String fileName(Table table) {
    return table.name() + "." + name().toLowerCase(Locale.ROOT);
  }

  /** The cells by the names of their columns, in order. */
  public static Map<String, Object> named(List<Column> columns, List<Object> cells) {
    Map<String, Object> named = new LinkedHashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      named.put(columns.get(i).name(), cells.get(i));
    }
    return named;
  }

  private static String csvCell(Object cell) {
    return cell instanceof String text ? Csv.text(text) : cell.toString();
  }
}
