package peers.quarry;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static peers.harness.Cluster.NODES;
import static peers.harness.Cluster.REPLICAS;
import static peers.harness.Cluster.VOTERS;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import peers.harness.Bench;
import peers.harness.Cluster;
import peers.harness.Peer;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.NodeStatus;

/**
 * quarry-meta with its default settings and real storage, through the public client. A value is
 * kept as a record's location. Listeners are the read replicas.
 */
public final class QuarryPeer implements Peer {
  private static final String BUCKET = "peers";

  /** One client's I/O thread is nearly full at 450,000 writes/s. */
  private static final int WRITING_CLIENTS = 2;

  private static final int WRITES_PER_TURN = 256;

  private final AsyncSession[] readers = new AsyncSession[REPLICAS];
  private final AsyncSession[] writers = new AsyncSession[WRITING_CLIENTS];
  private LocalCluster local;
  private long writes;

  /** Takes this system's name and an empty folder. */
  public static void main(String[] args) {
    Bench.runAndExit(new QuarryPeer(), Path.of(args[1]));
  }

  @Override
  public void start(Cluster cluster) throws Exception {
    List<String> replicaCores = IntStream.range(VOTERS, NODES).mapToObj(Cluster::cores).toList();
    String flags = Cluster.env("QUARRY_OPTS", "").strip();
    local =
        LocalCluster.start(
            new ClusterSpec(cluster.root())
                .voters(VOTERS)
                .listeners(REPLICAS)
                .withoutLedgerview()
                .basePort(Cluster.clientPort(0))
                .jvmFlags(flags.isEmpty() ? List.of() : List.of(flags.split(" +")))
                .cores(new ClusterSpec.Cores(Cluster.cores(0), replicaCores, null)));
    for (int node = 0; node < NODES; node++) {
      cluster.adopt(node, local.processes().get(node).handle());
    }
    List<String> addresses = local.describe().addresses();
    Arrays.setAll(writers, _ -> QuarryClient.builder(addresses).build().async());
    writers[0].createBucket(BUCKET).join();
    for (int replica = 0; replica < REPLICAS; replica++) {
      List<String> only = List.of(addresses.get(VOTERS + replica));
      QuarryClient.Builder reading = QuarryClient.builder(addresses).readFrom(only);
      readers[replica] = reading.ioThreads(2).connectionsPerNode(4).build().async();
    }
  }

  @Override
  public Mode mode() {
    return Mode.FRESH;
  }

  @Override
  public int leader() throws Exception {
    return local.processes().indexOf(local.awaitLeader());
  }

  @Override
  public long term() {
    return local.describe().voters().stream()
        .map(voter -> local.status(voter.id()))
        .filter(Objects::nonNull)
        .mapToLong(NodeStatus::getTerm)
        .max()
        .orElseThrow();
  }

  @Override
  public void put(byte[] key, byte[] value, Reply reply) {
    PutOp put = PutOp.of(text(key), value.length, "0").location(ByteString.copyFrom(value));
    writers[(int) (writes++ / WRITES_PER_TURN % WRITING_CLIENTS)]
        .put(BUCKET, put)
        .whenComplete((receipt, failure) -> reply.done(failure == null, null));
  }

  @Override
  public void get(int replica, Mode mode, byte[] key, Reply reply) {
    readers[replica]
        .stat(BUCKET, text(key))
        .whenComplete(
            (found, failure) ->
                reply.done(
                    failure == null,
                    failure == null && found.exists()
                        ? found.object().orElseThrow().location().toByteArray()
                        : null));
  }

  private static String text(byte[] key) {
    return new String(key, US_ASCII);
  }
}
