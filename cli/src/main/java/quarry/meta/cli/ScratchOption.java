package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a command keeps its temporary files, if it writes no file itself. */
final class ScratchOption {
  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      defaultValue = "${sys:java.io.tmpdir}",
      description =
          "Room for sorting, for changes that wait for a database, and for a backup or base on its"
              + " way to or from a bucket. Default: ${DEFAULT-VALUE}.")
  private Path folder;

  /** Resolved, so that an error names a missing folder and not a file in it. */
  Path folder() throws IOException {
    return folder.toRealPath();
  }
}
