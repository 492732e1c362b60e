package quarry.meta.ledgerview.sql.periods;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/**
 * The columns of a table that {@link Evidence} guards. Each row is a line of text, with the table's
 * name and the cells. Part of the format.
 *
 * @param isWhole false if the table has one row, with other columns too
 */
record EvidenceTable(String name, boolean isWhole, boolean hasClusterId, List<String> numbers) {
  private static final String NULL = "null";
  private static final String TEXT_MARK = "'";

  /** A query with three columns of text, for {@link #lineOf}. */
  String select() {
    return "SELECT '%s', %s, ''%s FROM %s"
        .formatted(
            name,
            hasClusterId ? "cluster_id" : "CAST(NULL AS text)",
            numbers.stream()
                .map(
                    column -> " || ' ' || coalesce(CAST(%s AS text), '%s')".formatted(column, NULL))
                .collect(joining()),
            name);
  }

  static String lineOf(ResultSet row) throws SQLException {
    String text = row.getString(2);
    return row.getString(1)
        + (text == null ? "" : " " + TEXT_MARK + URLEncoder.encode(text, UTF_8))
        + row.getString(3);
  }

  boolean owns(String line) {
    return line.startsWith(name + " ");
  }

  List<String> linesIn(String content) {
    return content.lines().filter(this::owns).toList();
  }

  void restore(Sql sql, String content) throws SQLException {
    List<String> columns = columns();
    String write = "UPDATE %s SET %s = ?".formatted(name, String.join(" = ?, ", columns));
    if (isWhole) {
      empty(sql, name);
      write =
          "INSERT INTO %s (%s) VALUES (%s)"
              .formatted(name, String.join(", ", columns), Sql.parameters(columns.size()));
    }
    for (@Nullable Object[] row : rowsIn(content)) {
      sql.update(write, row);
    }
  }

  /** The same for a whole table that cannot be read. */
  void refill(Sql sql, String content) throws SQLException {
    sql.dialect().refill(sql.connection(), name, columns(), rowsIn(content));
  }

  private List<String> columns() {
    List<String> columns = new ArrayList<>(numbers);
    if (hasClusterId) {
      columns.addFirst("cluster_id");
    }
    return columns;
  }

  List<@Nullable Object[]> rowsIn(String content) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (String line : linesIn(content)) {
      rows.add(Arrays.stream(line.split(" ")).skip(1).map(EvidenceTable::decode).toArray());
    }
    return rows;
  }

  static void empty(Sql sql, String table) throws SQLException {
    sql.update("DELETE FROM " + table);
    sql.reindex(table);
  }

  private static @Nullable Object decode(String cell) {
    if (cell.startsWith(TEXT_MARK)) {
      return URLDecoder.decode(cell.substring(1), UTF_8);
    }
    return cell.equals(NULL) ? null : Long.valueOf(cell);
  }
}
