package quarry.meta.transfer;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quarry.meta.files.Presence;

/**
 * A file that a command names, with what is known of it alone.
 *
 * @param bucket the one that a manifest says it lists
 * @param inputs the file itself, or a manifest's data files
 */
record Source(
    Path file, boolean isManifest, @Nullable String bucket, Begun begun, List<Input> inputs) {
  /** The earlier of its manifest's time and the user's, or 0 if there is neither. */
  long asOfMs() {
    return begun.earliestMs();
  }

  /** Returns them in the order in which they count. */
  static List<Source> resolveAll(List<Path> files, ImportOptions options, Observer observer)
      throws IOException {
    List<Source> sources = new ArrayList<>();
    for (Path file : files) {
      Source source = resolve(file, options, files.size() == 1);
      if (source.asOfMs() < options.asOfMs()) {
        observer.onNotice(file + ": using its own time, which is earlier than --as-of");
      }
      if (source.inputs.isEmpty()) {
        observer.onNotice(file + ": the inventory lists no object");
      }
      sources.add(source);
    }
    // Of two classes that one object has at the same time, the later file's wins.
    if (sources.stream().allMatch(source -> source.asOfMs() != 0)) {
      sources.sort(Comparator.comparingLong(source -> source.begun.latestMs()));
    }
    return sources;
  }

  /** A record always has a class, so storing an inventory that has none would invent them. */
  void requireClasses(ImportOptions options) {
    if (isManifest
        && options.defaultClass().isEmpty()
        && inputs.stream()
            .anyMatch(
                input ->
                    input.schema().stream()
                        .map(ImportColumn::named)
                        .noneMatch(ImportColumn.STORAGE_CLASS::equals))) {
      throw new IllegalArgumentException(
          file
              + " has no StorageClass in its fileSchema. Add that field to the inventory, or if all"
              + " its objects have one class, name it with --default-class");
    }
  }

  static List<Input> inputsOf(List<Source> sources) {
    return sources.stream().flatMap(source -> source.inputs.stream()).toList();
  }

  private static Source resolve(Path file, ImportOptions options, boolean isAlone)
      throws IOException {
    if (!Presence.isRegularFile(file)) {
      throw new IllegalArgumentException(
          file + (Presence.exists(file) ? " is not a file" : " does not exist"));
    }
    ImportOptions.Format format = options.format() != null ? options.format() : formatOf(file);
    if (format == ImportOptions.Format.INVENTORY) {
      return Inventory.read(file, options.asOfMs());
    }
    Charset encoding = Encodings.of(file, options.encoding(), isAlone);
    Begun begun = Begun.at(options.asOfMs());
    Input input = new Input(file, format, encoding, List.of(), "", begun);
    return new Source(file, false, null, begun, List.of(input));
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
}
