package peers.others;

import java.nio.file.Path;
import peers.harness.Bench;
import peers.harness.Peer;

/** Measures one of the other systems. Takes its name and an empty folder. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    boolean batched = args[0].endsWith("-batched");
    Peer peer =
        switch (args[0]) {
          case "jraft", "jraft-batched" -> new EmbeddedPeer(JRaftNode.class, batched);
          case "ratis", "ratis-batched" -> new EmbeddedPeer(RatisNode.class, batched);
          case "zookeeper", "zookeeper-batched" -> new ZooKeeperPeer(batched);
          case "etcd" -> new EtcdPeer();
          default -> throw new IllegalArgumentException("unknown system " + args[0]);
        };
    Bench.runAndExit(peer, Path.of(args[1]));
  }
}
