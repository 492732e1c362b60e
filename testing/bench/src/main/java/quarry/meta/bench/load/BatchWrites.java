package quarry.meta.bench.load;

import java.io.IOException;
import java.util.UUID;
import quarry.meta.bench.report.Op;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** One caller that puts 1,000 keys in a batch, deletes them in another, and so on without pause. */
record BatchWrites(Traffic traffic) implements Subject {
  @Override
  public void run() throws IOException, InterruptedException {
    new BulkWriter(traffic.sessions).send(Requests.createBucket(SCRATCH_BUCKET)).finish();
    ScratchKeys keys = new ScratchKeys("batches/" + UUID.randomUUID() + "/");
    for (int batch = 0; System.nanoTime() - traffic.schedule.endNanos() < 0; batch++) {
      time(keys.putBatch(batch));
      time(keys.deleteBatch(batch));
    }
  }

  private void time(Request batch) {
    long sent = System.nanoTime();
    Reply reply = traffic.sessions.call(batch);
    if (reply.getError() == ErrorCode.OK) {
      traffic.history.acknowledge(reply.getIndex());
      traffic.recorder.answered(Op.SUBJECT, sent, 0);
    } else {
      traffic.recorder.failed(Op.SUBJECT, sent, reply.getError() + " " + reply.getMessage());
    }
  }
}
