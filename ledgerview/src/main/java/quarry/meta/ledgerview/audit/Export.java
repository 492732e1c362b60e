package quarry.meta.ledgerview.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.WholeFile;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;

/** Writes a cut to a folder: a file per view, and last a manifest that names the index. */
public final class Export {
  private static final int FORMAT_VERSION = 1;

  /** The contents of {@code manifest.json}. A folder without one is an unfinished export. */
  public record Manifest(int version, String clusterId, long index, List<ViewFile> views) {}

  /** One view's file. */
  public record ViewFile(String view, String definition, String file, long rows) {}

  private Export() {}

  /**
   * Refuses a folder that is not empty, so that no earlier cut is overwritten or mixed in. A
   * failure leaves it empty.
   */
  public static Manifest write(Cut cut, List<View> views, ViewExportFormat format, Path folder)
      throws IOException {
    if (!DurableFiles.list(Files.createDirectories(folder)).isEmpty()) {
      throw new IllegalArgumentException(folder + " is not empty");
    }
    try {
      return writeFiles(cut, views, format, folder);
    } catch (IOException | RuntimeException e) {
      for (View view : views) {
        Files.deleteIfExists(folder.resolve(format.fileName(view.table())));
      }
      throw e;
    }
  }

  private static Manifest writeFiles(
      Cut cut, List<View> views, ViewExportFormat format, Path folder) throws IOException {
    List<ViewFile> files = new ArrayList<>();
    for (View view : views) {
      Table table = view.table();
      String name = format.fileName(table);
      long rows =
          WholeFile.ORDINARY.write(
              folder.resolve(name),
              bytes -> {
                try (Writer out = new BufferedWriter(new OutputStreamWriter(bytes, UTF_8))) {
                  return format.write(table, cut.rows(table), out);
                }
              });
      files.add(new ViewFile(table.name(), view.definition(), name, rows));
    }
    Manifest manifest = new Manifest(FORMAT_VERSION, cut.clusterId(), cut.index(), files);
    WholeFile.ORDINARY.writeText(
        folder.resolve("manifest.json"),
        new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(manifest));
    return manifest;
  }
}
