package peers.others;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.alipay.sofa.jraft.util.RpcFactoryHelper;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import peers.harness.Cluster;

/** A SOFAJRaft voter or learner, with the default RocksDB log. */
public final class JRaftNode extends EmbeddedNode {
  private static final long NO_TIMER = -1; // the default schedules a timeout for every read

  private final Node node;

  public static void main(String[] args) throws Exception {
    System.setProperty("bolt.netty.buffer.low.watermark", "" + (32 << 20));
    System.setProperty("bolt.netty.buffer.high.watermark", "" + (64 << 20));
    int id = Integer.parseInt(args[0]);
    new JRaftNode(id).serve(id);
  }

  private JRaftNode(int id) {
    Configuration members = new Configuration();
    for (int i = 0; i < Cluster.NODES; i++) {
      if (i < Cluster.VOTERS) members.addPeer(address(i));
      else members.addLearner(address(i));
    }
    NodeOptions options = new NodeOptions();
    options.setInitialConf(members);
    options.setLogUri("log");
    options.setRaftMetaUri("meta");
    options.setFsm(
        new StateMachineAdapter() {
          @Override
          public void onApply(Iterator entries) {
            for (; entries.hasNext(); entries.next()) {
              apply(entries.getData().duplicate());
              if (entries.done() != null) entries.done().run(Status.OK());
            }
          }
        });
    RaftOptions raft = options.getRaftOptions();
    raft.setSync(true);
    raft.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    raft.setApplyBatch(1024); // also the size of a read-index batch
    raft.setDisruptorBufferSize(1 << 16);

    // Built by hand because the stock factory listens on every interface.
    RpcFactoryHelper.rpcFactory().ensurePipeline();
    RpcServer rpc =
        new BoltRpcServer(
            new com.alipay.remoting.rpc.RpcServer(Cluster.HOST, Cluster.peerPort(id), true));
    RaftRpcServerFactory.addRaftRequestProcessors(rpc);
    node = new RaftGroupService("bench", address(id), options, rpc).start();
  }

  private static PeerId address(int id) {
    return new PeerId(Cluster.HOST, Cluster.peerPort(id));
  }

  @Override
  void propose(byte[] command, Consumer<Boolean> done) {
    node.apply(new Task(ByteBuffer.wrap(command), status -> done.accept(status.isOk())));
  }

  @Override
  void readIndex(Consumer<Boolean> done) {
    node.readIndex(
        Wire.EMPTY,
        new ReadIndexClosure(NO_TIMER) {
          @Override
          public void run(Status status, long index, byte[] context) {
            done.accept(status.isOk());
          }
        });
  }

  @Override
  boolean isLeader() {
    return node.isLeader();
  }
}
