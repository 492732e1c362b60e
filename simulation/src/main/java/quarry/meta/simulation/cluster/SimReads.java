package quarry.meta.simulation.cluster;

import quarry.meta.consensus.check.ReadGate;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.requests.FairQueue;
import quarry.meta.requests.Read;
import quarry.meta.requests.ReadRoute;

/** A simulated node's reads of its store. Its workers take no time. */
final class SimReads implements ReadRoute {
  private final Node node;
  private final FairQueue toWorkers;

  SimReads(Node node, ReadGate gate) {
    this.node = node;
    this.toWorkers =
        new FairQueue(gate, read -> read.done().accept(node.namespace().read(read.request())));
  }

  @Override
  public void answer(Read read) {
    Reply cached = read.isCallerBackedUp() ? null : node.namespace().readCached(read.request());
    if (cached == null) {
      toWorkers.accept(read);
    } else {
      read.done().accept(cached);
    }
  }
}
