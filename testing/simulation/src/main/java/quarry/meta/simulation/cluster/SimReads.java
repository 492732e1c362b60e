package quarry.meta.simulation.cluster;

import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.namespace.read.LoopReader;
import quarry.meta.namespace.read.Reads;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.FairQueue;
import quarry.meta.requests.ListenerRoute;
import quarry.meta.requests.Loop;
import quarry.meta.requests.ReadRoute;
import quarry.meta.simulation.world.Probe;

/** A simulated node's reads of its store. Its workers take no time. */
final class SimReads implements LoopReader.Host {
  private final Cluster cluster;
  private final Node node;

  private SimReads(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
  }

  static ReadRoute route(Cluster cluster, Node node, Loop loop, ReadGate gate) {
    ReadRoute workers =
        new FairQueue(gate, read -> read.done().accept(node.namespace().read(read.request())))
            ::accept;
    LoopReader reader = node.state().newReader(new SimReads(cluster, node));
    return reader == null ? workers : new ListenerRoute(loop, gate, reader, workers);
  }

  @Override
  public Reads reads() {
    return node.namespace().reads();
  }

  @Override
  public Reply failed(Request request, RuntimeException cause) {
    throw cause;
  }

  @Override
  public void later(Runnable task) {
    node.process().after(0, task);
  }

  @Override
  public @Nullable Reply refusalAfterWait() {
    return ListenerRoute.refusalAfterWait(node.replica().gate());
  }

  @Override
  public void waited() {
    cluster.world().hit(Probe.READ_WAITED_FOR_PAGES, node.machine().id());
  }
}
