package quarry.meta.requests;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.namespace.read.LoopReader;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * A listener's way through a read: stats and lists on the loop, and scans and pins on workers. A
 * read on the loop waits for its credential's turn, then for its connection's if the disk is busy,
 * and also for room if its reply may be large.
 */
public final class ListenerRoute implements ReadRoute {
  private final ReadGate gate;
  private final LoopReader reader;
  private final FairQueue withRoom;
  private final ReadRoute workers;
  private final LoopTurns turns;

  public ListenerRoute(Loop loop, ReadGate gate, LoopReader reader, ReadRoute workers) {
    this.gate = gate;
    this.reader = reader;
    this.withRoom = new FairQueue(gate, read -> reader.add(read.request(), read.done(), null));
    this.workers = workers;
    this.turns = new LoopTurns(loop, this::answerOnLoop);
  }

  /** Serves as {@link LoopReader.Host#refusalAfterWait}. */
  public static @Nullable Reply refusalAfterWait(ReadGate gate) {
    return gate.isServing() ? null : Freshness.LAGGING;
  }

  @Override
  public void answer(Read read) {
    if (LoopReader.takes(read.request())) {
      turns.accept(read);
    } else {
      workers.answer(read);
    }
  }

  private void answerOnLoop(Read read) {
    Request request = read.request();
    if (LoopReader.isLarge(request) || (!request.hasStat() && read.isCallerBackedUp())) {
      withRoom.accept(read);
    } else if (reader.isBehind()) {
      takeTurn(read);
    } else {
      start(read);
    }
  }

  /**
   * Room is reserved for the largest reply, so only a few lists have it at once. Small ones must
   * not queue for it just when the disk needs many reads to work on.
   */
  private void takeTurn(Read read) {
    Consumer<Read> start =
        turn -> start(new Read(read.request(), turn.done(), read.ticket(), null, read.call()));
    new FairQueue(gate, start)
        .accept(new Read(read.request(), read.done(), read.ticket(), read.share(), null));
  }

  private void start(Read read) {
    reader.add(
        read.request(), read.done(), read.request().hasStat() ? null : () -> withRoom.accept(read));
  }
}
