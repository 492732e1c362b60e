package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quarry.meta.consensus.Watermark;
import quarry.meta.files.Presence;
import quarry.meta.server.Node;
import quarry.meta.server.NodeConfig;
import quarry.meta.server.Vouching;

/** {@code quarry-meta node}. */
@Command(name = "node", description = "Run one voter or listener until it is stopped.")
final class NodeCommand implements Callable<Integer> {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Its settings.")
  Path config;

  @Option(
      names = "--trust-disk",
      description = "Confirm that this voter's data folder is current, and not a restored copy.")
  boolean trustDisk;

  @Option(
      names = "--moved",
      description = "Confirm that this voter will never be started again where it last ran.")
  boolean moved;

  @Option(
      names = "--discard-writes",
      paramLabel = "NAME",
      split = ",",
      description =
          "Give up, for good, committed writes that no voter's log has. 'status' prints the names.")
  List<String> discardWrites = new ArrayList<>();

  @Option(
      names = "--create",
      description =
          "In place of 'bootstrap': first create the data folder. Only at a new cluster's first"
              + " start.")
  boolean create;

  @Option(
      names = "--watermark-dir",
      paramLabel = "DIR",
      description =
          "Where a voter notes how far its log has got, to notice an old or emptied data folder."
              + " Default: beside --config.")
  @Nullable Path watermarkDir;

  @Override
  public Integer call() throws IOException {
    if (watermarkDir != null
        && !(Presence.isDirectory(watermarkDir) && Files.isWritable(watermarkDir))) {
      throw new IllegalArgumentException(
          "--watermark-dir " + watermarkDir + " is not a folder that this user can write");
    }
    Set<Watermark> discarded =
        discardWrites.stream().map(Watermark::parse).collect(Collectors.toSet());
    if (create) {
      Node.format(NodeConfig.read(config));
    }
    Path watermarks = watermarkDir != null ? watermarkDir : config.resolveSibling("");
    Node.run(config, watermarks, new Vouching(trustDisk, moved, discarded));
    return 0;
  }
}
