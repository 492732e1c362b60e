package peers.others;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet.Field;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import peers.harness.Cluster;
import peers.harness.Peer;

/**
 * etcd through its gRPC API, with the gRPC library that is already on the class path. Its learner
 * refuses linearizable reads, so the three read replicas are voting followers: nodes 0, 1 and 5-7
 * vote, node 2 learns.
 */
final class EtcdPeer implements Peer {
  private static final List<Integer> VOTING = List.of(0, 1, 5, 6, 7);
  private static final int LEARNER = 2;
  private static final MethodDescriptor<UnknownFieldSet, UnknownFieldSet> PUT = method("KV/Put"),
      RANGE = method("KV/Range"),
      STATUS = method("Maintenance/Status"),
      MOVE_LEADER = method("Maintenance/MoveLeader"),
      MEMBER_ADD = method("Cluster/MemberAdd");

  private final ManagedChannel[] channels = new ManagedChannel[Cluster.NODES];
  private volatile int writeNode;

  @Override
  public void start(Cluster cluster) throws Exception {
    for (int node : VOTING) spawn(cluster, node, VOTING, "new");
    Cluster.await("a leader", () -> leader() >= 0);
    UnknownFieldSet learner =
        message(bytes(url(Cluster.peerPort(LEARNER)).getBytes(StandardCharsets.UTF_8)), number(1));
    Cluster.await("room for a learner", () -> call(0, MEMBER_ADD, learner) != null);
    List<Integer> all = new ArrayList<>(VOTING);
    all.add(LEARNER);
    spawn(cluster, LEARNER, all, "existing");
    Cluster.await("the learner", () -> call(LEARNER, STATUS, message()) != null);
    try {
      call(LEARNER, RANGE, message(bytes(new byte[] {'k'})));
      System.out.println("  the learner served a linearizable read");
    } catch (StatusRuntimeException e) {
      System.out.println("  the learner refused a linearizable read: " + e.getMessage());
    }
    if (leader() != 0)
      call(leader(), MOVE_LEADER, message(number(memberId(call(0, STATUS, message())))));
    Cluster.await("node 0 to lead", () -> leader() == 0);
  }

  private void spawn(Cluster cluster, int node, List<Integer> members, String state)
      throws IOException {
    String client = url(Cluster.clientPort(node)), peer = url(Cluster.peerPort(node));
    cluster.spawn(
        node,
        List.of(
            Cluster.env("ETCD", "etcd"),
            "--name=n" + node,
            "--data-dir=data",
            "--listen-client-urls=" + client,
            "--advertise-client-urls=" + client,
            "--listen-peer-urls=" + peer,
            "--initial-advertise-peer-urls=" + peer,
            "--initial-cluster-state=" + state,
            "--initial-cluster="
                + members.stream()
                    .map(i -> "n" + i + "=" + url(Cluster.peerPort(i)))
                    .collect(Collectors.joining(",")),
            "--quota-backend-bytes=8589934592",
            "--snapshot-count=100000000",
            "--experimental-backend-bbolt-freelist-type=map",
            "--logger=zap",
            "--log-level=error"),
        Map.of("GOGC", "400"));
    channels[node] =
        NettyChannelBuilder.forAddress(Cluster.HOST, Cluster.clientPort(node))
            .usePlaintext()
            .directExecutor()
            .build();
  }

  @Override
  public Mode mode() {
    return Mode.FRESH;
  }

  @Override
  public int leader() {
    for (int node : VOTING) {
      UnknownFieldSet status = call(node, STATUS, message());
      if (status.getField(4).getVarintList().contains(memberId(status))) return node;
    }
    return -1;
  }

  @Override
  public void put(byte[] key, byte[] value, Reply reply) {
    int node = writeNode;
    send(
        node,
        PUT,
        message(bytes(key), bytes(value)),
        (ok, ignored) -> {
          if (!ok && node == 0 && channels[0].getState(false).name().equals("TRANSIENT_FAILURE"))
            writeNode = 1;
          reply.done(ok, null);
        });
  }

  @Override
  public void get(int replica, Mode mode, byte[] key, Reply reply) {
    send(Cluster.VOTERS + replica, RANGE, message(bytes(key)), reply);
  }

  private void send(
      int node,
      MethodDescriptor<UnknownFieldSet, UnknownFieldSet> method,
      UnknownFieldSet request,
      Reply reply) {
    ClientCalls.asyncUnaryCall(
        channels[node].newCall(method, CallOptions.DEFAULT),
        request,
        new StreamObserver<>() {
          private byte[] value;

          @Override
          public void onNext(UnknownFieldSet response) {
            if (method == RANGE && response.hasField(2)) { // RangeResponse.kvs[0].value
              value = child(response, 2).getField(5).getLengthDelimitedList().get(0).toByteArray();
            }
          }

          @Override
          public void onError(Throwable error) {
            reply.done(false, null);
          }

          @Override
          public void onCompleted() {
            reply.done(true, value);
          }
        });
  }

  private UnknownFieldSet call(
      int node,
      MethodDescriptor<UnknownFieldSet, UnknownFieldSet> method,
      UnknownFieldSet request) {
    return ClientCalls.blockingUnaryCall(
        channels[node],
        method,
        CallOptions.DEFAULT.withDeadlineAfter(5, TimeUnit.SECONDS),
        request);
  }

  private static String url(int port) {
    return "http://" + Cluster.HOST + ":" + port;
  }

  private static long memberId(UnknownFieldSet response) {
    return child(response, 1).getField(2).getVarintList().get(0);
  }

  /** A protobuf message whose fields are numbered from 1. */
  private static UnknownFieldSet message(Field... fields) {
    UnknownFieldSet.Builder message = UnknownFieldSet.newBuilder();
    for (int i = 0; i < fields.length; i++) message.addField(i + 1, fields[i]);
    return message.build();
  }

  private static Field bytes(byte[] value) {
    return Field.newBuilder().addLengthDelimited(ByteString.copyFrom(value)).build();
  }

  private static Field number(long value) {
    return Field.newBuilder().addVarint(value).build();
  }

  private static UnknownFieldSet child(UnknownFieldSet parent, int field) {
    return decode(parent.getField(field).getLengthDelimitedList().get(0).newInput());
  }

  private static UnknownFieldSet decode(InputStream in) {
    try {
      return UnknownFieldSet.parseFrom(in.readNBytes(in.available()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static MethodDescriptor<UnknownFieldSet, UnknownFieldSet> method(String name) {
    MethodDescriptor.Marshaller<UnknownFieldSet> marshaller =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(UnknownFieldSet message) {
            return new ByteArrayInputStream(message.toByteArray());
          }

          @Override
          public UnknownFieldSet parse(InputStream in) {
            return decode(in);
          }
        };
    return MethodDescriptor.newBuilder(marshaller, marshaller)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName("etcdserverpb." + name)
        .build();
  }
}
