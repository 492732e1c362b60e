package quarry.meta.transfer;

import java.io.Reader;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.TeeReader;
import org.apache.commons.io.output.StringBuilderWriter;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Texts;

/**
 * Refuses a CSV file in which the spaces or quotes around a key may or may not be part of it. A key
 * is kept exactly, so either guess could store objects under other names.
 */
final class KeySpelling {
  private final CsvHeader header;
  private final int key;

  /** The other columns whose values never begin or end with a space. */
  private final List<Integer> plain;

  /** What the parser has read from {@link #offset} on, if the header may not quote. */
  private final StringBuilder raw = new StringBuilder();

  private long offset;

  KeySpelling(CsvHeader header) {
    this.header = header;
    List<Integer> known =
        IntStream.range(0, header.names().size()).filter(i -> column(i) != null).boxed().toList();
    this.key = known.stream().filter(i -> column(i) == ImportColumn.KEY).findAny().orElseThrow();
    this.plain = known.stream().filter(i -> i != key).toList();
  }

  /** Returns the reader that the parser must use. */
  Reader watch(Reader text) {
    return header.mayNotQuote() ? new TeeReader(text, new StringBuilderWriter(raw)) : text;
  }

  /** Takes each record in turn. */
  void check(CSVRecord row) throws UnclearFile {
    if (header.mayNotQuote()) {
      raw.delete(0, (int) (row.getCharacterPosition() - offset));
      offset = row.getCharacterPosition();
    }
    if (row.size() <= key || row.get(key).isBlank()) {
      return;
    }
    String text = row.get(key);
    if (isPadded(text)
        && (isPadded(header.names().get(key))
            || plain.stream().anyMatch(i -> i < row.size() && isPadded(row.get(i))))) {
      throw new UnclearFile(
          "the columns are padded, so the spaces around %s may not be part of the key; remove the spaces around the separators"
              .formatted(Texts.quote(text)));
    } else if (header.mayNotQuote() && mayOwnItsQuotes(row, text)) {
      throw new UnclearFile(
          "the quotes around %s may be part of the key; if they are not, put the header's names in quotes too"
              .formatted(Texts.quote(text)));
    }
  }

  /** Whether it alone is quoted though it had no need to be, or reads like several rows. */
  private boolean mayOwnItsQuotes(CSVRecord row, String text) {
    boolean isQuoted = false;
    int start = 0;
    for (int i = 0; i < row.size() && start < raw.length(); i++) {
      String field = row.get(i);
      boolean hasQuotes = raw.charAt(start) == '"';
      if (hasQuotes && column(i) == ImportColumn.BUCKET) {
        return false;
      }
      isQuoted |= hasQuotes && i == key;
      start +=
          field.length()
              + 1
              + (hasQuotes ? 2 + (int) field.chars().filter(c -> c == '"').count() : 0);
    }
    boolean hasSeparator = text.contains(header.separator());
    boolean hasLineEnd = text.contains("\n") || text.contains("\r");
    return isQuoted
        && hasSeparator == hasLineEnd
        && (hasSeparator || !(text.contains("\"") || text.contains(",")));
  }

  private @Nullable ImportColumn column(int index) {
    return index < header.names().size() ? ImportColumn.named(header.names().get(index)) : null;
  }

  private static boolean isPadded(String text) {
    return text.strip().length() < text.length();
  }
}
