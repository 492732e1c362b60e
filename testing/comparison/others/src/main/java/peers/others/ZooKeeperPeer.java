package peers.others;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static peers.harness.Cluster.HOST;
import static peers.harness.Cluster.NODES;
import static peers.harness.Cluster.REPLICAS;
import static peers.harness.Cluster.VOTERS;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import peers.harness.Cluster;
import peers.harness.Peer;

/** Stock ZooKeeper servers (voters and observers) and the stock asynchronous client. */
final class ZooKeeperPeer implements Peer {
  private static final int WRITERS = 4, READERS_PER_REPLICA = 2;

  private final ZooKeeper[] writers = new ZooKeeper[WRITERS];
  private final ZooKeeper[][] readers = new ZooKeeper[REPLICAS][READERS_PER_REPLICA];
  private final Batcher[] shared = new Batcher[REPLICAS];
  private final boolean batched;

  ZooKeeperPeer(boolean batched) {
    this.batched = batched;
  }

  @Override
  public void start(Cluster cluster) throws Exception {
    for (int i = 0; i < NODES; i++) {
      Path dir = cluster.dir(i);
      Files.writeString(dir.resolve("myid"), "" + (i + 1));
      Files.write(dir.resolve("zoo.cfg"), config(i, dir));
      cluster.spawnJava(
          i,
          "org.apache.zookeeper.server.quorum.QuorumPeerMain",
          dir.resolve("zoo.cfg").toString());
    }
    Cluster.await(
        "all nodes", () -> IntStream.range(0, NODES).allMatch(i -> status(i).contains("Mode:")));
    String voters =
        IntStream.range(0, VOTERS)
            .mapToObj(ZooKeeperPeer::address)
            .collect(Collectors.joining(","));
    for (int i = 0; i < WRITERS; i++) writers[i] = connect(voters);
    for (int r = 0; r < REPLICAS; r++) {
      ZooKeeper[] clients = readers[r];
      for (int i = 0; i < clients.length; i++) clients[i] = connect(address(VOTERS + r));
      // The check has a connection to itself, so that it does not queue behind reads.
      ZooKeeper syncer = connect(address(VOTERS + r));
      shared[r] =
          new Batcher(
              1,
              (keys, done) -> syncer.sync("/", (rc, path, context) -> done.accept(rc == 0), null));
    }
  }

  private static List<String> config(int node, Path dir) {
    List<String> lines =
        new ArrayList<>(
            List.of(
                "tickTime=2000",
                "initLimit=10",
                "syncLimit=5",
                "dataDir=" + dir,
                "clientPortAddress=" + HOST,
                "clientPort=" + Cluster.clientPort(node),
                "peerType=" + (node < VOTERS ? "participant" : "observer"),
                "admin.enableServer=false",
                "4lw.commands.whitelist=srvr",
                "forceSync=yes",
                "globalOutstandingLimit=200000",
                "snapCount=100000000",
                "digest.enabled=false",
                "commitProcessor.numWorkerThreads=0",
                "commitProcessor.maxCommitBatchSize=1000",
                "commitProcessor.maxReadBatchSize=1000",
                "learner.asyncSending=true",
                "maxBatchSize=4096",
                "observer.syncEnabled=false",
                "flushDelay=1",
                "serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory"));
    for (int i = 0; i < NODES; i++) {
      lines.add(
          String.format(
              "server.%d=%s:%d:%d%s",
              i + 1,
              HOST,
              Cluster.peerPort(i),
              Cluster.electionPort(i),
              i < VOTERS ? "" : ":observer"));
    }
    lines.addAll(List.of(Cluster.env("ZOO_CFG", "").split(" +")));
    return lines;
  }

  private static String address(int node) {
    return HOST + ":" + Cluster.clientPort(node);
  }

  private static ZooKeeper connect(String servers) throws Exception {
    ZooKeeper client = new ZooKeeper(servers, 30_000, event -> {});
    Cluster.await("a connection", () -> client.getState().isConnected());
    return client;
  }

  private static String status(int node) {
    try (Socket socket = new Socket(HOST, Cluster.clientPort(node))) {
      socket.setSoTimeout(2000);
      socket.getOutputStream().write("srvr".getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (IOException e) {
      return "";
    }
  }

  private static ZooKeeper any(ZooKeeper[] clients) {
    return clients[ThreadLocalRandom.current().nextInt(clients.length)];
  }

  @Override
  public Mode mode() {
    return batched ? Mode.SHARED : Mode.FRESH;
  }

  @Override
  public int leader() {
    return IntStream.range(0, VOTERS)
        .filter(i -> status(i).contains("Mode: leader"))
        .findFirst()
        .orElse(-1);
  }

  @Override
  public void create(byte[] key, byte[] value, Reply reply) {
    any(writers)
        .create(
            new String(key, US_ASCII),
            value,
            ZooDefs.Ids.OPEN_ACL_UNSAFE,
            CreateMode.PERSISTENT,
            (rc, path, context, name) -> reply.done(rc == 0, null),
            null);
  }

  @Override
  public void put(byte[] key, byte[] value, Reply reply) {
    any(writers)
        .setData(
            new String(key, US_ASCII),
            value,
            -1,
            (rc, path, context, stat) -> reply.done(rc == 0, null),
            null);
  }

  @Override
  public void get(int replica, Mode mode, byte[] key, Reply reply) {
    ZooKeeper client = any(readers[replica]);
    switch (mode) {
      case SHARED ->
          shared[replica].join(
              key,
              ok -> {
                if (ok) getData(client, key, reply);
                else reply.done(false, null);
              });
      case FRESH -> {
        AtomicBoolean synced = new AtomicBoolean();
        client.sync("/", (rc, path, context) -> synced.set(rc == 0), null);
        getData(client, key, (ok, value) -> reply.done(ok && synced.get(), value));
      }
    }
  }

  private static void getData(ZooKeeper client, byte[] key, Reply reply) {
    client.getData(
        new String(key, US_ASCII),
        false,
        (rc, path, context, data, stat) -> reply.done(rc == 0, data),
        null);
  }
}
