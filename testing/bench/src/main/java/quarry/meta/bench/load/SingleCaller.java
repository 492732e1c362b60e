package quarry.meta.bench.load;

import quarry.meta.bench.data.Directory;
import quarry.meta.bench.report.Op;
import quarry.meta.protocol.wire.Reply;

/** One thread that waits for each stat before it sends the next. */
record SingleCaller(Traffic traffic) implements Subject {
  @Override
  public void run() {
    KeyPicker picker = traffic.newPicker();
    for (long sent; (sent = System.nanoTime()) - traffic.schedule.endNanos() < 0; ) {
      long key = picker.forStat();
      Directory directory = traffic.dataset.directoryOf(key);
      long floor = traffic.history.acknowledgedIndex();
      Reply reply =
          traffic.sessions.call(Requests.stat(directory.bucket(), directory.fileKey(key)));
      traffic.onRead(Op.SUBJECT, sent, floor, reply, traffic.expectFile(directory, key));
    }
  }
}
