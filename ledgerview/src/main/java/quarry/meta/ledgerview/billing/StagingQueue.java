package quarry.meta.ledgerview.billing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Closed periods on their way to the store, in parts of a bounded size. */
final class StagingQueue {
  private final int partRows;
  private final Queue<PeriodUsage> waiting = new ArrayDeque<>();

  /** Of the first period that waits. */
  private int takenRows;

  /** Each period counts as a row too. */
  private long waitingRows;

  StagingQueue(int partRows) {
    this.partRows = partRows;
  }

  void add(PeriodUsage usage) {
    waiting.add(usage);
    waitingRows += usage.rowCount() + 1;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean fillsATransaction() {
    return waitingRows >= partRows;
  }

  /** Removes what one transaction should write. */
  List<PeriodStore.Part> take() {
    List<PeriodStore.Part> parts = new ArrayList<>();
    for (int room = partRows; room > 0 && !waiting.isEmpty(); ) {
      PeriodUsage usage = waiting.element();
      int to = Math.min(usage.rowCount(), takenRows + room);
      parts.add(new PeriodStore.Part(usage, takenRows, to));
      int taken = to - takenRows;
      takenRows = to;
      if (to == usage.rowCount()) {
        waiting.remove();
        takenRows = 0;
        taken++;
      }
      room -= taken;
      waitingRows -= taken;
    }
    return parts;
  }
}
