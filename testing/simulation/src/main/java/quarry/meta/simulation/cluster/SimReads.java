package quarry.meta.simulation.cluster;

import quarry.meta.namespace.read.LoopReader;
import quarry.meta.namespace.read.Reads;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.ChangeFeed;
import quarry.meta.requests.ReadAllowance;
import quarry.meta.requests.ReadScheduler;
import quarry.meta.simulation.world.Probe;

/** A simulated node's reads of its store. Its workers take no time. */
final class SimReads implements LoopReader.Host {
  private final Cluster cluster;
  private final Node node;

  private SimReads(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
  }

  static ReadScheduler.Readers readers(
      Cluster cluster, Node node, ChangeFeed changes, ReadAllowance allowance) {
    return new ReadScheduler.Readers(
        node.state().newReader(new SimReads(cluster, node)),
        call -> call.finish(node.namespace().read(call.request())),
        changes,
        allowance);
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
  public long nanos() {
    return cluster.world().now();
  }

  @Override
  public void waited() {
    cluster.world().hit(Probe.READ_WAITED_FOR_PAGES, node.machine().id());
  }
}
