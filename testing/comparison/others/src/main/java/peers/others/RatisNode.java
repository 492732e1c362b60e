package peers.others;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import peers.harness.Cluster;

/** A Ratis voter or listener over gRPC. Requests enter through the embedded server's own API. */
public final class RatisNode extends EmbeddedNode {
  private static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(1, 1));

  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final RaftServer server;
  private final RaftClientAsynchronousProtocol division;
  private final DivisionInfo info;

  public static void main(String[] args) throws Exception {
    int id = Integer.parseInt(args[0]);
    new RatisNode(id).serve(id);
  }

  private RatisNode(int id) throws IOException {
    List<RaftPeer> peers = new ArrayList<>();
    for (int i = 0; i < Cluster.NODES; i++) {
      peers.add(
          RaftPeer.newBuilder()
              .setId("n" + i)
              .setAddress(Cluster.HOST + ":" + Cluster.peerPort(i))
              .setStartupRole(i < Cluster.VOTERS ? RaftPeerRole.FOLLOWER : RaftPeerRole.LISTENER)
              .build());
    }
    RaftProperties properties = new RaftProperties();
    GrpcConfigKeys.Server.setHost(properties, Cluster.HOST);
    GrpcConfigKeys.Server.setPort(properties, Cluster.peerPort(id));
    properties.set("raft.server.storage.dir", "log");
    properties.set("raft.server.read.option", "LINEARIZABLE");
    properties.set("raft.server.write.element-limit", "65536");
    properties.set("raft.server.log.queue.element-limit", "65536");
    properties.set("raft.server.log.force.sync.num", "4096");
    properties.set("raft.server.log.log-metadata.enabled", "false");
    properties.set("raft.server.retrycache.expirytime", "5s");
    // In line with the other peers; the default of 150-300 ms leaves no room for a collector pause.
    properties.set("raft.server.rpc.timeout.min", "1s");
    properties.set("raft.server.rpc.timeout.max", "2s");
    properties.set("raft.server.log.segment.cache.size.max", "1GB");
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("raft."))
        .forEach(name -> properties.set(name, System.getProperty(name)));

    server =
        RaftServer.newBuilder()
            .setServerId(peers.get(id).getId())
            .setGroup(RaftGroup.valueOf(GROUP, peers))
            .setProperties(properties)
            .setOption(RaftStorage.StartupOption.FORMAT)
            .setStateMachine(new Machine())
            .build();
    server.start();
    // Going straight to the group saves a blocking thread hand-off for each request.
    division = (RaftClientAsynchronousProtocol) server.getDivision(GROUP);
    info = server.getDivision(GROUP).getInfo();
  }

  private final class Machine extends BaseStateMachine {
    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
      LogEntryProto entry = transaction.getLogEntry();
      apply(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      return CompletableFuture.completedFuture(Message.EMPTY);
    }

    @Override
    public CompletableFuture<Message> query(Message request) {
      return CompletableFuture.completedFuture(Message.EMPTY);
    }
  }

  @Override
  void propose(byte[] command, Consumer<Boolean> done) {
    submit(
        RaftClientRequest.writeRequestType(),
        Message.valueOf(UnsafeByteOperations.unsafeWrap(command)),
        done);
  }

  @Override
  void readIndex(Consumer<Boolean> done) {
    submit(RaftClientRequest.readRequestType(), Message.EMPTY, done);
  }

  private void submit(RaftClientRequest.Type type, Message message, Consumer<Boolean> done) {
    try {
      division
          .submitClientRequestAsync(
              RaftClientRequest.newBuilder()
                  .setClientId(client)
                  .setServerId(server.getId())
                  .setGroupId(GROUP)
                  .setCallId(calls.incrementAndGet())
                  .setType(type)
                  .setMessage(message)
                  .build())
          .whenComplete((reply, error) -> done.accept(error == null && reply.isSuccess()));
    } catch (IOException e) {
      done.accept(false);
    }
  }

  @Override
  boolean isLeader() {
    return info.isLeaderReady();
  }
}
