package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BeginMigration;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** What short requests can make the leader, and the readers of its log, hold in memory. */
class WriteWeightTest {
  private static final ObjectRecord LARGEST = largestRecord();

  @Test
  void theLargestRecordIsWithinTheSizeThatRepliesReserve() {
    assertThat(Validation.check(Requests.BUCKET, put("a", 0).getPut())).isNull();
    assertThat(put("a", 0).getPut().getSerializedSize()).isLessThan(Limits.FULL_RECORD_BYTES);
  }

  @Test
  void aBatchThatIsTooHeavyChangesNothingAndItsHalvesAreAccepted() {
    TestNode node = TestNode.with().callingAsStore();
    node.write(batch(0, 600, i -> put("a", i)));
    long session = node.openSession();
    Request renames = request(batch(0, 600, i -> rename("a", "b", i)), session, 1, 1);

    Reply refusal = node.write(renames);

    assertThat(refusal.getError()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(refusal.getMessage()).contains("more than 12 MiB; split it up");
    assertThat(Payload.decode(node.log.getLast().bytes()).effects()).isEmpty();
    assertOk(node.write(batch(0, 300, i -> rename("a", "b", i))));
    assertOk(node.write(batch(300, 600, i -> rename("a", "b", i))));
    // A late copy of the refused attempt must not take effect once it would be light enough.
    node.write(batch(0, 600, i -> small("a", i)));
    assertThat(node.write(renames)).isEqualTo(refusal);
    assertThat(node.log).allMatch(e -> Payload.decode(e.bytes()).weight() <= Limits.ENTRY_WEIGHT);
  }

  @Test
  void aListenerKeepsNoRowOfAHeavyEntryThatItsStoreHasTaken() {
    TestNode node = TestNode.with().callingAsStore();
    assertOk(node.write(batch(0, 600, i -> put("a", i))));
    MemoryStore rows = new MemoryStore();
    List<Boolean> wasFreed = new ArrayList<>();
    InvocationHandler copying =
        (_, method, arguments) -> {
          if (!method.getName().equals("drain")) {
            return method.invoke(rows, arguments);
          }
          WeakReference<byte[]> value = drain((List<?>) arguments[0], rows);
          System.gc();
          return wasFreed.add(value.refersTo(null));
        };
    Class<?>[] types = {OrderedStore.class};
    var store = (OrderedStore) Proxy.newProxyInstance(types[0].getClassLoader(), types, copying);

    try (Namespace listener =
        new Namespace(store, new NamespaceOptions("cluster", 0, () -> 0, () -> 1))) {
      listener.apply(node.log, node.log.size(), new byte[0]);

      assertThat(wasFreed).containsExactly(true);
      Request stat = Requests.stat(key("a", 599).toStringUtf8());
      assertOk(listener.read(stat));
      assertThat(listener.read(stat)).isEqualTo(node.namespace.read(stat));
    }
  }

  @Test
  void aListenerWaitsForAReadThatKeepsItsFlushedBuffersButNotForGood() {
    TestNode node = TestNode.with().callingAsStore();
    assertOk(node.write(batch(0, 600, i -> put("a", i))));
    MemoryStore rows = new MemoryStore();
    AtomicReference<Runnable> duringRead = new AtomicReference<>(() -> {});
    InvocationHandler small =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "makeRoomFor" -> true;
              case "view" -> reading(rows.view(), () -> duringRead.getAndSet(() -> {}).run());
              default -> method.invoke(rows, arguments);
            };
    Class<?>[] types = {OrderedStore.class};
    var store = (OrderedStore) Proxy.newProxyInstance(types[0].getClassLoader(), types, small);

    try (Namespace listener =
        new Namespace(store, new NamespaceOptions("cluster", 0, () -> 0, () -> 1))) {
      duringRead.set(() -> listener.apply(node.log, node.log.size(), new byte[0]));
      long began = System.nanoTime();
      listener.read(Requests.stat("k"));

      assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(1));
      assertThat(listener.appliedIndex()).isEqualTo(node.log.size());
    }
  }

  private static Object reading(StoreView view, Runnable beforeEachCall) {
    Class<?>[] types = {StoreView.class};
    return Proxy.newProxyInstance(
        types[0].getClassLoader(),
        types,
        (_, method, arguments) -> {
          beforeEachCall.run();
          return method.invoke(view, arguments);
        });
  }

  /** Moves copies of the rows into a store, and returns the value of the middle one. */
  private static WeakReference<byte[]> drain(List<?> batch, MemoryStore store) {
    byte[] middle = requireNonNull(((Row) batch.get(batch.size() / 2)).value());
    for (Object each : batch) {
      Row row = (Row) each;
      byte[] value = row.value();
      store.write(List.of(new Row(row.key(), value == null ? null : value.clone())));
    }
    batch.clear();
    return new WeakReference<>(middle);
  }

  @Test
  void aThousandDeletesOfTheLargestRecordsAreAcceptedAndReturnThem() {
    TestNode node = TestNode.with().callingAsStore();
    assertOk(node.write(batch(0, 500, i -> put("a", i))));
    assertOk(node.write(batch(500, 1000, i -> put("a", i))));
    ObjectRecord stored = node.stat(key("a", 999).toStringUtf8());

    Reply reply = node.write(batch(0, 1000, i -> delete("a", i)).setReturnPrevious(true));

    assertThat(Requests.body(reply, WriteResult.parser()).getPrevious(999).getRecord())
        .isEqualTo(stored.toBuilder().clearBody().setBodyOmitted(true).build());
    assertThat(node.namespace.totals().objects()).isZero();
  }

  @Test
  void aBatchOfDeletesParsesNoMetadata() {
    TestNode node = TestNode.with().callingAsStore();
    Write.Builder puts = batch(0, 1000, i -> small("a", i));
    for (BatchOp.Builder op : puts.getBatchBuilder().getOpsBuilderList()) {
      IntStream.range(0, 600)
          .forEach(
              name ->
                  op.getPutBuilder()
                      .getRecordBuilder()
                      .addUserMetadataBuilder()
                      .setName(Integer.toString(name)));
    }
    assertOk(node.write(puts));
    Write.Builder deletes = batch(0, 1000, i -> delete("a", i));
    // It is refused once it has looked at every record, so nothing is logged or applied.
    deletes.getBatchBuilder().getOpsBuilder(0).getDeleteBuilder().setIfVersion(1);
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();

    assertThat(node.write(deletes).getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);

    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(32L << 20);
  }

  @Test
  void soAreThoseThatHaveAttributesAndCountedBlobs() {
    assertOk(deleteTheHeaviest());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/import-frees-a-renamed-objects-blob.md",
      withExceptions = AssertionError.class)
  void soAreTheyDuringAMigration() {
    assertOk(
        deleteTheHeaviest(Requests.write().setBeginMigration(BeginMigration.getDefaultInstance())));
  }

  @Test
  @ExpectedToFail(value = "journal/versions.md", withExceptions = AssertionError.class)
  void soAreTheyInAVersionedBucket() {
    assertOk(deleteTheHeaviest(Requests.versioning(Versioning.VERSIONING_ENABLED)));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/versioned-batch-of-300-is-too-heavy.md",
      withExceptions = AssertionError.class)
  void threeHundredRenamesOfTheLargestRecordsFitAVersionedBucket() {
    TestNode node = TestNode.with().callingAsStore();
    node.write(Requests.versioning(Versioning.VERSIONING_ENABLED));
    node.write(batch(0, 300, i -> put("a", i)));
    node.write(batch(0, 300, i -> put("b", i)));

    assertOk(node.write(batch(0, 300, i -> rename("a", "b", i))));
  }

  private static Reply deleteTheHeaviest(Write.Builder... before) {
    TestNode node = TestNode.with().callingAsStore();
    node.write(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(true)));
    for (int from = 0; from < 1000; from += 100) {
      assertOk(node.write(batch(from, from + 100, WriteWeightTest::heaviest)));
    }
    for (Write.Builder write : before) {
      node.write(write);
    }
    return node.write(batch(0, 1000, i -> delete("a", i)));
  }

  private static BatchOp.Builder heaviest(int number) {
    BatchOp.Builder put = put("a", number);
    put.getPutBuilder()
        .getRecordBuilder()
        .clearBody()
        .clearUserMetadata()
        .setLocation(
            ByteString.copyFrom(ByteBuffer.allocate(Limits.LOCATION_BYTES).putInt(number).array()))
        .setAttributes(ByteString.copyFrom(new byte[Limits.ATTRIBUTES_BYTES]));
    put.getPutBuilder()
        .getRecordBuilder()
        .addUserMetadataBuilder()
        .setName("n")
        .setValue("v".repeat(Limits.USER_METADATA_BYTES - 1));
    return put;
  }

  @Test
  void renamesOfRecordsThatAreNotYetAppliedCountTowardTheLeadersMemory() {
    long heapBytes = 64 << 20;
    TestNode node = new TestNode(WriteLimits.DEFAULT.within(heapBytes), 1 << 20);
    node.write(Requests.createBucket());
    node.write(batch(0, 10, i -> put("0", i)));
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      String from = Integer.toString(step);
      String to = Integer.toString(step + 1);
      replies.add(node.submit(request(batch(0, 10, i -> rename(from, to, i)))));
    }
    int logged = node.log.size();

    node.settle();

    long held =
        node.log.stream().skip(logged).mapToLong(e -> Payload.decode(e.bytes()).weight()).sum();
    assertThat(held).isBetween(1L << 20, heapBytes / 16);
    assertThat(replies.stream().map(reply -> reply.join().getError()))
        .contains(ErrorCode.OK, ErrorCode.UNAVAILABLE);
    assertOk(node.write(Requests.put("afterwards", "e")));
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  @Test
  void deletingAFullBucketReadsFewKeysHoweverManyOtherWritesAreHeld() {
    TestNode node = new TestNode(WriteLimits.DEFAULT.within(64 << 20), 1 << 20);
    node.write(Requests.createBucket());
    assertOk(node.write(batch(0, 1000, i -> small("a", i))));
    node.write(Requests.createBucket().setBucket("other"));
    var others = node.submit(request(batch(0, 1000, i -> delete("a", i)).setBucket("other")));
    List<Runnable> othersHaveRead = node.readAndHold();

    // Had each kept a key for every held write, the first would have used up all the room.
    List<CompletableFuture<Reply>> deletions =
        IntStream.range(0, 20)
            .mapToObj(_ -> node.submit(request(Requests.deleteBucket())))
            .toList();
    node.settle();

    assertThat(deletions).allMatch(reply -> reply.join().getError() == ErrorCode.BUCKET_NOT_EMPTY);
    othersHaveRead.forEach(Runnable::run);
    node.settle();
    assertOk(others.join());
  }

  @Test
  void deletingABucketLooksPastAnyNumberOfPendingDeletes() {
    TestNode node = TestNode.with().callingAsStore();
    node.write(batch(0, 1000, i -> small("a", i)));

    node.submit(request(batch(0, 999, i -> delete("a", i))));
    var early = node.submit(request(Requests.deleteBucket()));
    node.submit(request(batch(999, 1000, i -> delete("a", i))));
    var late = node.submit(request(Requests.deleteBucket()));
    node.settle();

    assertThat(early.join().getError()).isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
    assertOk(late.join());
  }

  private static void assertOk(Reply reply) {
    assertThat(reply.getError()).as(reply.getMessage()).isEqualTo(ErrorCode.OK);
  }

  private static Write.Builder batch(int from, int to, IntFunction<BatchOp.Builder> op) {
    Batch.Builder batch = Batch.newBuilder();
    IntStream.range(from, to).mapToObj(op).forEach(batch::addOps);
    return Requests.write().setBatch(batch);
  }

  private static ByteString key(String folder, int number) {
    String start = "%s/%03d/".formatted(folder, number);
    return utf8(start + "k".repeat(Limits.KEY_BYTES - start.length()));
  }

  private static BatchOp.Builder put(String folder, int number) {
    return BatchOp.newBuilder()
        .setPut(Put.newBuilder().setRecord(LARGEST.toBuilder().setKey(key(folder, number))));
  }

  private static BatchOp.Builder small(String folder, int number) {
    return BatchOp.newBuilder().setPut(Requests.putOf(key(folder, number).toStringUtf8(), "e"));
  }

  private static BatchOp.Builder delete(String folder, int number) {
    return BatchOp.newBuilder().setDelete(Delete.newBuilder().setKey(key(folder, number)));
  }

  private static BatchOp.Builder rename(String from, String to, int number) {
    return BatchOp.newBuilder()
        .setRename(Rename.newBuilder().setKey(key(from, number)).setTo(key(to, number)));
  }

  /** Its metadata has as many names as fit, since each is framed. */
  private static ObjectRecord largestRecord() {
    ObjectRecord.Builder record =
        ObjectRecord.newBuilder()
            .setSize(Limits.INLINE_BODY_BYTES)
            .setBody(ByteString.copyFrom(new byte[Limits.INLINE_BODY_BYTES]))
            .setEtag("z".repeat(Limits.ETAG_BYTES))
            .setContentType("t".repeat(Limits.CONTENT_TYPE_BYTES))
            .setLocation(ByteString.copyFrom(new byte[Limits.LOCATION_BYTES]));
    int oneLetter = '~' - '!' + 1;
    for (int i = 0; i < oneLetter; i++) {
      record.addUserMetadataBuilder().setName(Character.toString('!' + i));
    }
    for (int i = 0; i < (Limits.USER_METADATA_BYTES - oneLetter) / 2; i++) {
      record
          .addUserMetadataBuilder()
          .setName(Character.toString('A' + i / 32) + Character.toString('A' + i % 32));
    }
    return record.build();
  }
}
