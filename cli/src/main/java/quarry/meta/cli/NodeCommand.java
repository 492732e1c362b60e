package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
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
      description = "Vouch that this voter's data folder is current, and not a restored copy.")
  boolean trustDisk;

  @Option(
      names = "--moved",
      description = "Vouch that this voter will never be started again at its old address.")
  boolean moved;

  @Option(
      names = "--create",
      description =
          "First create the data folder. Only for the first start of a new cluster's voter.")
  boolean create;

  @Override
  public Integer call() throws IOException {
    if (create) {
      Node.format(NodeConfig.read(config));
    }
    Node.run(config, new Vouching(trustDisk, moved));
    return 0;
  }
}
