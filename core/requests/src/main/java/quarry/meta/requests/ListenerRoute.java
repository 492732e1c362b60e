package quarry.meta.requests;

import quarry.meta.consensus.check.ReadGate;
import quarry.meta.namespace.read.LoopReader;
import quarry.meta.protocol.wire.Request;

/**
 * A listener's way through a read: stats and lists on the loop, and scans and pins on workers. A
 * read whose reply may be large, or that meets a busy disk, first waits for its connection's turn,
 * and for room.
 */
public final class ListenerRoute implements ReadRoute {
  private final LoopReader reader;
  private final FairQueue inTurn;
  private final ReadRoute workers;

  public ListenerRoute(ReadGate gate, LoopReader reader, ReadRoute workers) {
    this.reader = reader;
    this.inTurn = new FairQueue(gate, read -> reader.add(read.request(), read.done(), null));
    this.workers = workers;
  }

  @Override
  public void answer(Read read) {
    Request request = read.request();
    if (request.hasStat() && !reader.isBehind()) {
      reader.add(request, read.done(), null);
    } else if (!LoopReader.takes(request)) {
      workers.answer(read);
    } else if (LoopReader.isLarge(request) || read.isCallerBackedUp() || reader.isBehind()) {
      inTurn.accept(read);
    } else {
      reader.add(request, read.done(), () -> inTurn.accept(read));
    }
  }
}
