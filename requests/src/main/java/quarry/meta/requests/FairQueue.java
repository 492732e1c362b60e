package quarry.meta.requests;

import java.util.function.Consumer;
import quarry.meta.consensus.check.ReadGate;

/** The way to some workers, by way of each read's {@link FairShare}. Called on the read's loop. */
public final class FairQueue implements Consumer<Read> {
  private final ReadGate gate;
  private final Consumer<Read> workers;

  public FairQueue(ReadGate gate, Consumer<Read> workers) {
    this.gate = gate;
    this.workers = workers;
  }

  @Override
  public void accept(Read read) {
    FairShare share = read.share();
    if (share == null) {
      workers.accept(read);
    } else {
      share.submit(read, this);
    }
  }

  /** A read that was held back may have outlasted the node's lag limit. */
  void pass(Read read, boolean wasHeld) {
    if (wasHeld && !gate.isServing()) {
      read.done().accept(Freshness.LAGGING);
    } else {
      workers.accept(read);
    }
  }
}
