package quarry.meta.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * A CSV file's separator and columns.
 *
 * @param linesBefore how many lines precede the first row
 * @param hasQuotes whether any name is in quotes
 */
record CsvHeader(String separator, List<String> names, int linesBefore, boolean hasQuotes) {
  /** A space belongs to the separator only if the header has it, since a key may begin with one. */
  private static final List<String> SEPARATORS = List.of(", ", ",", "; ", ";", "\t", "|");

  /** Room for a title, notes and a spreadsheet's "sep=" line. */
  private static final int SEARCHED_LINES = 20;

  /** Reads up to the first line that, under one of the separators, names a key and a size. */
  static CsvHeader find(BufferedReader text) throws IOException {
    for (int number = 1; number <= SEARCHED_LINES; number++) {
      String line = Objects.toString(text.readLine(), "");
      CsvHeader widest = new CsvHeader(",", List.of(), number, false);
      for (String separator : SEPARATORS) {
        CsvHeader header =
            new CsvHeader(separator, split(line, separator), number, line.contains("\""));
        if (header.hasKeyAndSize() && header.names.size() > widest.names.size()) {
          widest = header;
        }
      }
      if (widest.hasKeyAndSize()) {
        return widest;
      }
    }
    throw new IOException(
        "no header names the columns 'key' and 'size'. For an S3 Inventory, import its"
            + " manifest.json");
  }

  static CSVFormat format(String separator) {
    return CSVFormat.RFC4180.builder().setDelimiter(separator).get();
  }

  /** Many programs separate by tabs or bars, and write a quote like any other character. */
  boolean mayNotQuote() {
    return !hasQuotes && (separator.equals("\t") || separator.equals("|"));
  }

  boolean hasKeyAndSize() {
    return has(ImportColumn.KEY) && has(ImportColumn.SIZE);
  }

  boolean has(ImportColumn column) {
    return names.stream().anyMatch(name -> ImportColumn.named(name) == column);
  }

  private static List<String> split(String line, String separator) throws IOException {
    try (CSVParser parser = CSVParser.parse(line, format(separator))) {
      return parser.stream().findFirst().map(CSVRecord::toList).orElse(List.of());
    } catch (UncheckedIOException notWithThisSeparator) {
      return List.of();
    }
  }
}
