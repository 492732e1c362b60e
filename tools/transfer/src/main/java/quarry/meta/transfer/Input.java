package quarry.meta.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.apache.commons.codec.digest.DigestUtils;
import quarry.meta.files.Presence;
import quarry.meta.protocol.Texts;

/**
 * One file of rows.
 *
 * @param schema the columns of an inventory's data file, which has no header; otherwise empty
 * @param md5 what the file must hash to, or empty
 * @param asOfMs when its source began to write it, or 0 if that is unknown
 */
record Input(Path file, ImportOptions.Format format, List<String> schema, String md5, long asOfMs) {
  /** Returns all files of rows, in the order in which they count. */
  static List<Input> resolveAll(List<Path> files, ImportOptions options) throws IOException {
    List<Input> inputs = new ArrayList<>();
    for (Path file : files) {
      inputs.addAll(resolve(file, options));
    }
    // Of two classes that one object has at the same time, the later file's wins.
    if (inputs.stream().allMatch(input -> input.asOfMs() != 0)) {
      inputs.sort(Comparator.comparingLong(Input::asOfMs));
    }
    return inputs;
  }

  /** Returns the file, or for an inventory's manifest, the data files that it names. */
  static List<Input> resolve(Path file, ImportOptions options) throws IOException {
    if (!Presence.isRegularFile(file)) {
      throw new IllegalArgumentException(
          file + (Presence.exists(file) ? " is not a file" : " does not exist"));
    }
    ImportOptions.Format format = options.format() != null ? options.format() : formatOf(file);
    return format == ImportOptions.Format.INVENTORY
        ? Inventory.read(file, options.asOfMs())
        : List.of(new Input(file, format, List.of(), "", options.asOfMs()));
  }

  private static ImportOptions.Format formatOf(Path file) {
    String name =
        String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
    if (name.matches(".*manifest.*\\.json")) {
      return ImportOptions.Format.INVENTORY;
    } else if (name.matches(".*\\.(jsonl|ndjson|json)")) {
      return ImportOptions.Format.JSONL;
    } else if (name.matches(".*\\.(csv|tsv|txt)")) {
      return ImportOptions.Format.CSV;
    }
    throw new IllegalArgumentException(
        file + " is not named *.csv, *.jsonl or manifest.json; say what it is with --format");
  }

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

  RowReader rows(TextFile text, Observer observer) throws IOException {
    Consumer<String> unknown =
        name -> observer.onNotice(file + ": ignoring the field " + Texts.quote(name));
    return switch (format) {
      case JSONL -> new JsonRows(text, unknown);
      case INVENTORY ->
          new CsvRows(
              text, text, new CsvHeader(",", schema, 0), ImportRow.Dialect.INVENTORY, _ -> {});
      case CSV -> {
        BufferedReader lines = new BufferedReader(text);
        CsvHeader header = CsvHeader.find(lines);
        if (header.linesBefore() > 1) {
          observer.onNotice(
              file + ": ignoring what is above the header in line " + header.linesBefore());
        }
        yield new CsvRows(text, lines, header, ImportRow.Dialect.PLAIN, unknown);
      }
    };
  }
}
