package quarry.meta.transfer;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One row's fields, as written. */
final class ImportRow {
  /** How a row's key and etag are spelled. */
  enum Dialect {
    /** An etag may be in quotes, as S3's API gives it. */
    PLAIN,
    /** The key is URL-encoded. */
    INVENTORY,
    /** Everything is exact. */
    EXPORT
  }

  final Dialect dialect;
  final ExportFormat.@Nullable Origin export;

  /** Whether only an etag can show that the row is an object, and no line of totals. */
  boolean needsEtag;

  private final @Nullable String[] fields = new String[ImportColumn.COUNT];
  private int chars;

  ImportRow(Dialect dialect) {
    this.dialect = dialect;
    this.export = null;
  }

  ImportRow(ExportFormat.Origin export) {
    this.dialect = Dialect.EXPORT;
    this.export = export;
  }

  @SuppressWarnings("EnumOrdinal") // An array is twice as fast as a map here, and never stored.
  void set(ImportColumn column, String text) throws BadRow {
    if (fields[column.ordinal()] != null) {
      throw new BadRow("two fields give " + column.name().toLowerCase(Locale.ROOT));
    }
    if (!TextFile.isWellFormed(text)) {
      throw new BadRow("the text is not valid in the file's encoding; name it with --encoding");
    }
    fields[column.ordinal()] = text;
    chars += text.length();
  }

  int chars() {
    return chars;
  }

  /** The field exactly as written, or null if there is none. */
  @SuppressWarnings("EnumOrdinal")
  @Nullable String exact(ImportColumn column) {
    return fields[column.ordinal()];
  }

  /** The field without spaces around it; empty if there is none. */
  String text(ImportColumn column) {
    String text = exact(column);
    return text == null ? "" : dialect == Dialect.EXPORT ? text : text.strip();
  }
}
