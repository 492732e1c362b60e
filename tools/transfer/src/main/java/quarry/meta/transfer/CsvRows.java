package quarry.meta.transfer;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Texts;

/** The rows of a CSV file behind its header. */
final class CsvRows implements RowReader {
  /** How databases, spreadsheets and scripts write a missing value. */
  private static final Pattern NULLS =
      Pattern.compile("(?i:null|\\(null\\)|nan|#?n/a)|None|\\\\N|NA|<NA>|undefined");

  /** The columns in which such a word would pass for a value. */
  private static final Set<ImportColumn> FREE_TEXT =
      Set.of(
          ImportColumn.ETAG,
          ImportColumn.CONTENT_TYPE,
          ImportColumn.LOCATION,
          ImportColumn.ATTRIBUTES,
          ImportColumn.BODY);

  private final CsvHeader header;
  private final ImportRow.Dialect dialect;
  private final List<@Nullable ImportColumn> columns = new ArrayList<>();
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final boolean needsEtags;
  private final TextFile file;
  private final KeySpelling spelling;
  private final LinesOfTotals totals = new LinesOfTotals();

  /** The columns up to the last one that has a name; a separator may end the header. */
  private final int namedColumns;

  private long line;

  CsvRows(
      TextFile file,
      Reader rest,
      CsvHeader header,
      ImportRow.Dialect dialect,
      boolean needsEtags,
      Consumer<String> unknownName)
      throws IOException {
    this.file = file;
    this.header = header;
    this.dialect = dialect;
    this.needsEtags = needsEtags;
    int named = 0;
    for (String name : header.names()) {
      ImportColumn column = ImportColumn.named(name);
      if (column != null && columns.contains(column)) {
        throw new IOException("the column " + Texts.quote(name) + " repeats an earlier one");
      }
      columns.add(column);
      named = name.isBlank() ? named : columns.size();
      if (column == null && !name.isBlank()) {
        unknownName.accept(name);
      }
    }
    this.namedColumns = named;
    this.spelling = new KeySpelling(header);
    this.parser = CsvHeader.format(header.separator()).parse(spelling.watch(rest));
    this.records = parser.iterator();
  }

  @Override
  public @Nullable ImportRow next() throws IOException, BadRow {
    while (true) {
      line = header.linesBefore() + parser.getCurrentLineNumber() + 1;
      file.endRow();
      String[] fields = nextFields();
      if (fields == null) {
        return null;
      } else if (!isBlankFrom(fields, 0)) {
        return toRow(fields);
      }
    }
  }

  @Override
  public long line() {
    return line;
  }

  private String @Nullable [] nextFields() throws IOException {
    try {
      if (!records.hasNext()) {
        return null;
      }
      CSVRecord record = records.next();
      if (dialect == ImportRow.Dialect.PLAIN) {
        spelling.check(record);
      }
      return record.values();
    } catch (UncheckedIOException e) {
      throw e.getCause() instanceof CSVException
          ? new IOException("a quoted field is not closed, or has text behind its closing quote", e)
          : Objects.requireNonNull(e.getCause());
    }
  }

  private ImportRow toRow(String[] fields) throws BadRow {
    if (fields.length < namedColumns || !isBlankFrom(fields, namedColumns)) {
      throw new BadRow(
          "the row has %d fields, and the header %d, if separated by %s as the header is"
              .formatted(fields.length, namedColumns, Texts.quote(header.separator())));
    }
    ImportRow row = new ImportRow(dialect);
    for (int i = 0; i < namedColumns; i++) {
      ImportColumn column = columns.get(i);
      // CSV cannot tell an empty field from a missing one.
      if (column != null && !fields[i].isEmpty()) {
        row.set(column, fields[i]);
        if (FREE_TEXT.contains(column) && NULLS.matcher(row.text(column)).matches()) {
          throw new BadRow(
              Texts.quote(fields[i])
                  + " may stand for a missing value; if so, leave the field empty");
        }
      }
    }
    if (dialect == ImportRow.Dialect.PLAIN && totals.isNext(row)) {
      throw new BadRow(
          "the row looks like a spreadsheet's line of totals. Delete it, or if it is an object,"
              + " give it an etag");
    }
    row.needsEtag = needsEtags;
    return row;
  }

  private static boolean isBlankFrom(String[] fields, int first) {
    for (int i = first; i < fields.length; i++) {
      if (!fields[i].isBlank()) {
        return false;
      }
    }
    return true;
  }
}
