package quarry.meta.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Makes an export of one bucket, which the command does only from an archive. */
final class BucketExport {
  private BucketExport() {}

  static Path of(Cli cli, String bucket, Path folder) throws IOException {
    Path file = folder.resolve(bucket + "-export.jsonl");
    cli.ok("export", file);
    List<String> all = Files.readAllLines(file);
    List<String> kept = new ArrayList<>(all);
    kept.removeIf(line -> !line.startsWith("{\"bucket\":\"" + bucket + "\""));
    kept.add("{\"end\":\"quarry-meta-export\",\"rows\":%d}".formatted(kept.size()));
    kept.addFirst(all.getFirst());
    return Files.write(file, kept);
  }
}
