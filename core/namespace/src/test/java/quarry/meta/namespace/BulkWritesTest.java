package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.request;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Write;

/** Ordinary writes pass large batches whose reads are unfinished. */
class BulkWritesTest {
  private static final int BULK_KEYS = 40;

  @Example
  void aWritePassesABatchWhichThenSeesItThoughItsReadsDidNot() {
    TestNode node = TestNode.with();
    BatchOp.Builder ifAbsent =
        BatchOp.newBuilder().setPut(Requests.putOf("k", "bulk").setIfAbsent(true));
    var batch = node.submit(request(bulk(Batch.newBuilder().addOps(ifAbsent), false)));
    List<Runnable> batchHasRead = node.readAndHold();

    assertThat(node.write(Requests.put("k", "single")).getError()).isEqualTo(ErrorCode.OK);
    assertThat(batch).isNotDone();
    batchHasRead.forEach(Runnable::run);
    node.settle();

    assertThat(batch.join().getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Example
  void aBatchDoesNotPassTheDeletionOfABucket() {
    TestNode node = TestNode.with("pad-0", "pad-1", "pad-2", "survivor");
    var deletion = node.submit(request(Requests.deleteBucket()));
    List<Runnable> deletionHasRead = node.readAndHold();
    node.submit(request(bulk(Batch.newBuilder(), false)));
    node.settle();

    deletionHasRead.forEach(Runnable::run);
    node.settle();

    assertThat(deletion.join().getError()).isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
  }

  @Property(tries = 100)
  void inTheOrderOfTheirAnswersWritesAgreeWithASortedMap(@ForAll long seed) {
    Random random = new Random(seed);
    RandomRequests requests = new RandomRequests(random);
    TestNode node = new TestNode(WriteLimits.DEFAULT, 1L << random.nextInt(21));
    List<Map.Entry<Write, Reply>> answered = new ArrayList<>();
    int sent = 0;
    for (int step = 0; step < 1000; step++) {
      switch (random.nextInt(7)) {
        case 0 -> {
          Write.Builder small = requests.write();
          boolean enlarge = small.hasBatch() || random.nextInt(8) == 0;
          Write.Builder write =
              enlarge ? bulk(small.getBatch().toBuilder(), random.nextBoolean()) : small;
          node.pipeline.submit(
              request(write), reply -> answered.add(Map.entry(write.build(), reply)));
          sent++;
        }
        case 1, 2 -> runAny(node.reads, random);
        case 3, 4 -> runAny(node.completions, random);
        case 5 -> node.commitOne();
        default -> node.apply(1 + random.nextInt(3));
      }
      node.pipeline.poll();
    }
    node.settle();

    assertThat(answered).hasSize(sent);
    Model model = new Model();
    for (Map.Entry<Write, Reply> answer : answered) {
      assertThat(answer.getValue().getError()).isEqualTo(model.write(answer.getKey()));
    }
    assertThat(node.namespace.totals().objects()).isEqualTo(model.objects.size());
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  private static void runAny(List<Runnable> tasks, Random random) {
    if (!tasks.isEmpty()) {
      tasks.remove(random.nextInt(tasks.size())).run();
    }
  }

  /** Pads a batch with puts or deletes of other keys. */
  private static Write.Builder bulk(Batch.Builder batch, boolean puts) {
    for (int i = 0; i < BULK_KEYS; i++) {
      BatchOp.Builder op = BatchOp.newBuilder();
      batch.addOps(
          puts
              ? op.setPut(Requests.putOf("pad-" + i, "e"))
              : op.setDelete(Delete.newBuilder().setKey(Requests.utf8("pad-" + i))));
    }
    return Requests.write().setBatch(batch);
  }
}
