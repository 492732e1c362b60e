package quarry.meta.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.commons.codec.digest.DigestUtils;
import quarry.meta.protocol.Texts;

/**
 * One file of rows.
 *
 * @param encoding unless it has a byte-order mark
 * @param schema the columns of an inventory's data file, which has no header; otherwise empty
 * @param md5 what the file must hash to, or empty
 */
record Input(
    Path file,
    ImportOptions.Format format,
    Charset encoding,
    List<String> schema,
    String md5,
    Begun begun) {
  private static final int GZIP_FIRST_BYTE = 0x1f;

  /** Checks the file against its manifest, before any of its rows is believed. */
  void verify() throws IOException {
    if (!md5.isEmpty()) {
      try (InputStream bytes = Files.newInputStream(file)) {
        if (!DigestUtils.md5Hex(bytes).equalsIgnoreCase(md5)) {
          throw new IOException(
              file + " does not match its MD5 in the manifest; download it again");
        }
      }
    }
  }

  /** Names the cause where every row would be bad. */
  private static void requireText(BufferedReader text) throws IOException {
    text.mark(2);
    int first = text.read();
    int second = text.read();
    text.reset();
    if (first == GZIP_FIRST_BYTE) {
      throw new IOException("the file seems to be packed with gzip; add .gz to its name");
    } else if ((first == 0) != (second == 0)) {
      throw new IOException(
          "the file seems to be UTF-16; give --encoding UTF-16" + (first == 0 ? "BE" : "LE"));
    }
  }

  RowReader rows(
      TextFile text,
      ImportOptions options,
      Observer observer,
      UnaryOperator<ExportFormat.Origin> placing)
      throws IOException {
    Consumer<String> unknown =
        name -> observer.onNotice(file + ": ignoring the field " + Texts.quote(name));
    BufferedReader lines = new BufferedReader(text);
    requireText(lines);
    return switch (format) {
      case JSONL -> new JsonRows(text, lines, unknown, placing);
      case INVENTORY ->
          new CsvRows(
              text,
              lines,
              new CsvHeader(",", schema, 0, false),
              ImportRow.Dialect.INVENTORY,
              false,
              _ -> {});
      case CSV -> {
        CsvHeader header = CsvHeader.find(lines);
        if (header.linesBefore() > 1) {
          observer.onNotice(
              file + ": ignoring what is above the header in line " + header.linesBefore());
        }
        yield new CsvRows(
            text, lines, header, ImportRow.Dialect.PLAIN, !options.withoutEtags(), unknown);
      }
    };
  }
}
