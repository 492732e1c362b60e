package quarry.meta.requests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.time.VoterClocks;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.LoggedPayload;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.namespace.write.WriteReplies;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenSession;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** A lone leader whose tasks all run on the test's thread. */
class WritePathTest implements WritePath.Threads, Leadership, Clock {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final ListLog log = new ListLog();
  private final Namespace namespace =
      new Namespace(new MemoryStore(), new NamespaceOptions("c", 1 << 20, () -> 0, () -> 1));
  private final WritePath path =
      new WritePath(() -> namespace, log, this, this, WriteLimits.DEFAULT);

  private boolean reads = true;
  private boolean commits = true;
  private long nanos;
  private long wallOffsetMs;
  private long pollAt;
  private long session;

  @BeforeEach
  void lead() throws InvalidProtocolBufferException {
    path.lead(1, this);
    send(request(Write.newBuilder().setCreateBucket(CreateBucket.getDefaultInstance())));
    Write.Builder open = Write.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
    session = WriteResult.parseFrom(send(request(open)).join().getBody()).getSession();
    send(put(1, "first"));
  }

  @Test
  void aRetryUnderTheNextLeaderGetsThePreviousRecordFromTheLog() throws Exception {
    Reply first = send(put(2, "second")).join();
    send(put(3, "third"));
    path.lead(2, this);

    assertThat(WriteResult.parseFrom(first.getBody()).getPrevious(0).getRecord().getEtag())
        .isEqualTo("first");
    assertThat(send(put(2, "second")).join()).isEqualTo(first);
    log.cold = true;
    var fromDisk = send(put(2, "second"));
    log.fetches.removeFirst().run();
    run();
    assertThat(fromDisk.join()).isEqualTo(first);
  }

  @Test
  void aRetryFindsItsOwnRecordAmongTheWritesOfOneEntry() {
    path.write(put(2, "second"), _ -> {});
    Reply first = send(put(3, "third")).join();

    assertThat(send(put(2, "second")).join().getIndex()).isEqualTo(first.getIndex());
    assertThat(send(put(3, "third")).join()).isEqualTo(first);
  }

  @Test
  void steppingDownAnswersWhatWasProposedAndWhatWasHeldBack() {
    commits = false;
    var proposed = send(put(2, "second"));
    Write.Builder batch = Write.newBuilder();
    for (int i = 0; i < 1000; i++) {
      batch.getBatchBuilder().addOpsBuilder().getDeleteBuilder().setKey(copyFromUtf8("k" + i));
    }
    var batches = Stream.generate(() -> send(request(batch))).limit(40).toList();
    path.stepDown();
    tasks.remove().run();

    assertThat(proposed)
        .isCompletedWithValueMatching(reply -> reply.getError() == ErrorCode.OUTCOME_UNKNOWN);
    assertThat(batches.getLast())
        .isCompletedWithValueMatching(reply -> reply.getError() == ErrorCode.NOT_LEADER);
    assertThat(path.isBusy()).isFalse();
  }

  @Test
  void aPollThatComesBeforeAnEpochStartsRefusesNoneOfItsWrites() {
    path.stepDown();
    run();
    path.lead(2, this);
    CompletableFuture<Reply> early = new CompletableFuture<>();
    path.write(put(2, "second"), early::complete);

    path.poll();
    run();

    assertThat(early).isCompletedWithValueMatching(reply -> reply.getError() == ErrorCode.OK);
  }

  @Test
  void aWriteThatTheEndOfItsEpochOvertakesIsRefused() {
    CompletableFuture<Reply> late = new CompletableFuture<>();
    path.write(put(2, "second"), late::complete);
    path.stepDown();

    run();

    assertThat(late)
        .isCompletedWithValueMatching(reply -> reply.getError() == ErrorCode.NOT_LEADER);
  }

  @Test
  void aRetryGetsThePreviousRecordFromTheColdLog() throws Exception {
    Reply first = send(put(2, "second")).join();
    log.coldAfter = 0;
    log.compact(first.getIndex(), 0);

    WriteResult again = WriteResult.parseFrom(send(put(2, "second")).join().getBody());

    assertThat(again.getPreviousList()).isNotEmpty();
    assertThat(again).isEqualTo(WriteResult.parseFrom(first.getBody()));
  }

  @Test
  void aRetryIsToldWhenThePreviousRecordHasLeftTheLog() throws Exception {
    Reply first = send(put(2, "second")).join();
    log.compact(first.getIndex(), 0);

    WriteResult again = WriteResult.parseFrom(send(put(2, "second")).join().getBody());

    assertThat(again.getPreviousGone()).isTrue();
    assertThat(again.getPreviousList()).isEmpty();
    assertThat(again.getVersion()).isEqualTo(WriteResult.parseFrom(first.getBody()).getVersion());
  }

  @Test
  void onlySoManyRetriesWaitForTheDiskAndTheRestAreNeverToldThatNothingHappened() {
    log.cold = true;
    var retries = Stream.generate(() -> send(put(1, "first"))).limit(100).toList();

    assertThat(retries).filteredOn(reply -> !reply.isDone()).hasSize(64);
    assertThat(retries.getLast().join().getError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    log.fetches.removeFirst().run();
    run();
    assertThat(retries.subList(0, 64))
        .allMatch(reply -> reply.isDone() && reply.join().getError() == ErrorCode.OK);
    log.cold = false;
    assertThat(send(put(1, "first")).join().getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void retriesHoldOneEntryInMemoryAtATime() {
    List<Request> writes = List.of(put(2, "second"), put(3, "third"), put(4, "fourth"));
    List<Reply> answers = writes.stream().map(write -> send(write).join()).toList();
    log.cold = true;
    var retries = writes.stream().map(this::send).toList();

    for (int i = 0; i < writes.size(); i++) {
      assertThat(log.fetches).hasSize(1);
      log.fetches.removeFirst().run();
      run();
      assertThat(retries.get(i)).isCompletedWithValue(answers.get(i));
    }
  }

  @Test
  void writesThatPileUpBeforeTheDeciderAreRefusedAtOnce() {
    Request large = put(2, "e".repeat(1 << 20));
    CompletableFuture<Reply> refusal = new CompletableFuture<>();
    for (int i = 0; i < 33; i++) {
      path.write(large, refusal::complete);
    }

    assertThat(refusal)
        .isCompletedWithValueMatching(reply -> reply.getError() == ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPipelineThatIsStuckOnReadsOrCommitsTakesOnlySoMuchAndTheRestIsRefused(boolean onReads) {
    reads = !onReads;
    commits = onReads;
    List<Reply> refusals = new ArrayList<>();
    int sent = 0;
    while (refusals.isEmpty()) {
      for (int i = 0; i < 1000; i++) {
        path.write(delete("k" + sent++), refusals::add);
      }
      nanos += 90_000_000;
      run();
    }

    assertThat(refusals).containsOnly(WriteReplies.OVERLOADED);
    assertThat(path.waitNanos()).isPositive();
    assertThat(path.door(new RequestCounters()).admits("", 0, false)).isFalse();
    assertThat(sent).isLessThan(onReads ? 60_000 : 140_000);
  }

  @Test
  void anIdleLeaderLogsTheTimeOnceASecond() {
    long index = log.last().getIndex();
    run();
    idleFor(3);
    assertThat(log.last().getIndex()).isEqualTo(index + 3);
    assertThat(namespace.totals().timeMs() / 1000).isEqualTo(wallMillis() / 1000);
  }

  @Test
  void anIdleLeaderLogsAnEntryASecondWhileTheLogsTimeIsAheadOfItsClock() {
    wallOffsetMs = 3_600_000;
    idleFor(2);
    long index = log.last().getIndex();
    long stuckMs = namespace.totals().timeMs();

    wallOffsetMs = 0;
    idleFor(3);
    assertThat(log.last().getIndex()).isEqualTo(index + 3);
    assertThat(namespace.totals().timeMs()).isEqualTo(stuckMs);
  }

  private void idleFor(int seconds) {
    for (long end = nanos + seconds * 1_000_000_000L; nanos < end; ) {
      run();
    }
  }

  @Test
  void callersAreAnsweredBetweenThePartsOfABacklog() {
    List<Reply> replies = new ArrayList<>();
    String key = "k".repeat(1000);
    send(put(key));
    for (int i = 0; i < 3 * WriteAdmission.WORK_PER_PART; i++) {
      path.write(put(key), replies::add);
    }

    nanos += 10_000_000;
    assertThat(path.poll()).isEqualTo(nanos);
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }

    assertThat(replies).hasSizeBetween(1, WriteAdmission.WORK_PER_PART - 1);
    run();
    assertThat(replies).hasSize(3 * WriteAdmission.WORK_PER_PART);
  }

  @Test
  void aWriteWakesTheDeciderOnlyIfItHasNotAskedToBePolledSoon() {
    for (int i = 0; i < 100; i++) {
      path.write(delete("k"), _ -> {});
    }
    nanos += 10_000_000;
    assertThat(path.poll() - nanos).isEqualTo(2_000_000);
    int waiting = tasks.size();

    path.write(delete("k"), _ -> {});
    assertThat(tasks).hasSize(waiting);

    run();
    path.write(delete("k"), _ -> {});
    assertThat(tasks).hasSize(1);
  }

  @Test
  void aBacklogThatEndsWithAPartIsProposedWhole() {
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < WriteAdmission.WORK_PER_PART; i++) {
      path.write(delete("k"), replies::add);
    }

    run();

    assertThat(replies).hasSize(WriteAdmission.WORK_PER_PART);
  }

  private static Request put(String key) {
    Write.Builder write = Write.newBuilder();
    write.getPutBuilder().getRecordBuilder().setKey(copyFromUtf8(key));
    return request(write);
  }

  private static Request delete(String key) {
    return request(Write.newBuilder().setDelete(Delete.newBuilder().setKey(copyFromUtf8(key))));
  }

  private Request put(long sequence, String etag) {
    Write.Builder write = Write.newBuilder().setReturnPrevious(true);
    write.getPutBuilder().getRecordBuilder().setKey(copyFromUtf8("k")).setEtag(etag);
    Request.Builder request = request(write).toBuilder();
    request.getWriteIdBuilder().setSession(session).setSequence(sequence);
    return request.build();
  }

  private static Request request(Write.Builder write) {
    return Request.newBuilder().setWrite(write.setBucket("bucket")).build();
  }

  private CompletableFuture<Reply> send(Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    path.write(request, reply::complete);
    run();
    return reply;
  }

  private void run() {
    do {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      nanos += 10_000_000;
      pollAt = path.poll();
    } while (!tasks.isEmpty() || pollAt <= nanos);
  }

  @Override
  public void propose(long epoch, ByteString payload, LongConsumer onCommitted) {
    if (!commits) {
      return;
    }
    log.add(Entry.Kind.DATA, payload);
    long index = log.last().getIndex();
    namespace.apply(List.of(new LoggedPayload(index, payload)), index, new byte[0]);
    onCommitted.accept(index);
  }

  @Override
  public long historyId() {
    return 1;
  }

  @Override
  public int formatLevel() {
    return FormatLevel.NEWEST;
  }

  @Override
  public VoterClocks clocks() {
    return new VoterClocks("only", this);
  }

  @Override
  public void decide(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void read(Runnable task) {
    if (reads) {
      tasks.add(task);
    }
  }

  @Override
  public void encode(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void core(Runnable task) {
    tasks.add(task);
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return nanos / 1_000_000 + wallOffsetMs;
  }
}
