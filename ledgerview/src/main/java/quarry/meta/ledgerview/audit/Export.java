package quarry.meta.ledgerview.audit;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

  /** Refuses a folder that is not empty, so that no earlier cut is overwritten or mixed in. */
  public static Manifest write(Cut cut, List<View> views, ExportFormat format, Path folder)
      throws IOException {
    try (Stream<Path> present = Files.list(Files.createDirectories(folder))) {
      if (present.findAny().isPresent()) {
        throw new IllegalArgumentException(folder + " is not empty");
      }
    }
    List<ViewFile> files = new ArrayList<>();
    for (View view : views) {
      Table table = view.table();
      String name = format.fileName(table);
      try (Writer out = Files.newBufferedWriter(folder.resolve(name), CREATE_NEW)) {
        long rows = format.write(table, cut.rows(table), out);
        files.add(new ViewFile(table.name(), view.definition(), name, rows));
      }
      sync(folder.resolve(name));
    }
    Manifest manifest = new Manifest(FORMAT_VERSION, cut.clusterId(), cut.index(), files);
    Path manifestFile = folder.resolve("manifest.json");
    new ObjectMapper().writerWithDefaultPrettyPrinter().writeValue(manifestFile.toFile(), manifest);
    sync(manifestFile);
    return manifest;
  }

  private static void sync(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.force(true);
    }
  }
}
