package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** However many writes read ranges at once, they hold little memory, and others go on. */
class RangeMemoryTest {
  private static final int HEAP_BYTES = 64 << 20;
  private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private TestNode node = nodeWithin(HEAP_BYTES);

  @Test
  void manyUploadsOfOneKeyBeginAtOnce() {
    IntStream.range(0, 100).forEach(_ -> node.write(begin("k")));

    assertAllSucceedInLittleMemory(submit(100, _ -> begin("k")));
  }

  @Test
  void manyUploadsThatLeaveOutAPartCompleteAtOnce() {
    List<Long> ids = IntStream.range(0, 60).mapToObj(_ -> uploadOf(250)).toList();

    assertAllSucceedInLittleMemory(
        submit(
            ids.size(),
            i -> {
              Write.Builder write = Requests.write();
              write.getCompleteUploadBuilder().setKey(utf8("k")).setUploadId(ids.get(i));
              write.getCompleteUploadBuilder().setEtag("e").addParts(part(250));
              return write;
            }));
  }

  @Test
  void theLimitOnAKeysUploadsHoldsWhileScansWaitForRoom() {
    IntFunction<Write.Builder> bare = _ -> begin("k", 0);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      replies.addAll(submit(Limits.UPLOADS_PER_KEY * 2 / 5, bare));
      node.settle();
    }

    assertThat(replies)
        .allMatch(CompletableFuture::isDone)
        .filteredOn(reply -> reply.join().getError() == ErrorCode.OK)
        .hasSize(Limits.UPLOADS_PER_KEY);
  }

  @Test
  void aBatchIsNotRefusedForTheRoomThatItsOwnReadsTake() {
    node = nodeWithin(256 << 20);
    ObjectRecord.Builder record =
        ObjectRecord.newBuilder().setEtag("e").setSize(4096).setBody(utf8("b".repeat(4096)));
    record.addUserMetadataBuilder().setName("note").setValue("n".repeat(200));
    Write.Builder copies = Requests.write();
    for (int i = 0; i < Limits.BATCH_KEYS; i++) {
      node.write(Requests.write().setPut(Put.newBuilder().setRecord(record.setKey(utf8("k" + i)))));
      copies
          .getBatchBuilder()
          .addOpsBuilder()
          .getCopyBuilder()
          .setKey(utf8("from"))
          .setTo(utf8("k" + i));
    }
    record.setKey(utf8("from")).setAttributes(utf8("a".repeat(1000)));
    node.write(Requests.write().setPut(Put.newBuilder().setRecord(record)));
    node.flushAndRestart();

    assertThat(node.write(copies).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void scansEndWithTheLead() {
    submit(600, _ -> begin("k", 0));
    node.settle();
    node.submit(request(begin("k")));

    node.pipeline.stepDown();
    node.finishReads();

    assertThat(node.reads).isEmpty();
  }

  /** If each looked at every pending row, sixteen times as many would take 256 times as long. */
  @Test
  void theWorkForABurstOfRangesGrowsInProportion() {
    nanosForBurstOf(4_000);

    assertThat(nanosForBurstOf(64_000)).isLessThan(64 * nanosForBurstOf(4_000) + 4_000_000_000L);
  }

  private long nanosForBurstOf(int uploads) {
    node = nodeWithin(Long.MAX_VALUE);
    long start = THREAD.getCurrentThreadCpuTime();
    List<CompletableFuture<Reply>> replies = submit(uploads, i -> begin("k" + i, 0));
    while (!node.reads.isEmpty()) {
      node.readAndHold().forEach(Runnable::run);
      node.pipeline.poll();
    }
    node.settle();
    assertThat(replies).allMatch(RangeMemoryTest::hasSucceeded);
    return THREAD.getCurrentThreadCpuTime() - start;
  }

  /** The readers run as far ahead of the deciding thread as they are let. */
  private void assertAllSucceedInLittleMemory(List<CompletableFuture<Reply>> replies) {
    List<CompletableFuture<Reply>> others = new ArrayList<>();
    while (!node.reads.isEmpty()) {
      long before = THREAD.getCurrentThreadAllocatedBytes();
      List<Runnable> results = node.readAndHold();
      assertThat(THREAD.getCurrentThreadAllocatedBytes() - before).isLessThan(HEAP_BYTES / 8);
      results.forEach(Runnable::run);
      node.pipeline.poll();
      if (others.size() < 20) {
        others.add(node.submit(request(Requests.put("other", "e"))));
      }
      node.commitOne();
      node.apply(1);
    }
    node.settle();
    assertThat(replies).allMatch(RangeMemoryTest::hasSucceeded);
    assertThat(others).isNotEmpty().allMatch(RangeMemoryTest::hasSucceeded);
  }

  private static boolean hasSucceeded(CompletableFuture<Reply> reply) {
    return reply.isDone() && reply.join().getError() == ErrorCode.OK;
  }

  private List<CompletableFuture<Reply>> submit(int count, IntFunction<Write.Builder> write) {
    return IntStream.range(0, count).mapToObj(i -> node.submit(request(write.apply(i)))).toList();
  }

  private long uploadOf(int parts) {
    long id = Requests.body(node.write(begin("k", 0)), WriteResult.parser()).getVersion();
    submit(
        parts,
        i -> {
          Write.Builder write = Requests.write();
          write.getPutPartBuilder().setKey(utf8("k")).setUploadId(id);
          write.getPutPartBuilder().setPart(part(i + 1).setLocation(utf8("x".repeat(1000))));
          return write;
        });
    node.settle();
    return id;
  }

  private static Part.Builder part(int number) {
    return Part.newBuilder().setNumber(number).setSize(1).setEtag("p");
  }

  private static Write.Builder begin(String key) {
    return begin(key, 4000);
  }

  private static Write.Builder begin(String key, int attributeBytes) {
    Write.Builder write = Requests.write();
    write
        .getBeginUploadBuilder()
        .getRecordBuilder()
        .setKey(utf8(key))
        .setAttributes(ByteString.copyFrom(new byte[attributeBytes]));
    return write;
  }

  private static TestNode nodeWithin(long heapBytes) {
    TestNode node = new TestNode(WriteLimits.DEFAULT.within(heapBytes), 1 << 20);
    node.write(Requests.createBucket());
    return node;
  }
}
