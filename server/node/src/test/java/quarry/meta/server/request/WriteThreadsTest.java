package quarry.meta.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.DefaultEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quarry.meta.consensus.latency.OldRecordWaits;
import quarry.meta.consensus.time.VoterClocks;
import quarry.meta.namespace.LoggedPayload;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.requests.Leadership;
import quarry.meta.requests.WritePath;
import quarry.meta.server.SystemClock;
import quarry.meta.server.loop.PolledLoop;
import quarry.meta.server.state.CurrentNamespace;

/** The leader's threads together, with a log that commits at once or never. */
@Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteThreadsTest {
  private static final int KEYS = 1000;

  /** More than may be in flight, so that some are held back. */
  private static final int BATCHES = 40;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final CurrentNamespace state =
      new CurrentNamespace(
          new MemoryStore(),
          new NamespaceOptions("cluster", 1 << 20, () -> 0, () -> 1),
          failures::add);
  private final PolledLoop core = new PolledLoop(new DefaultEventLoop(), failures::add);
  private final WriteThreads threads =
      new WriteThreads(state, UnusedLog.INSTANCE, core, new SystemClock(), failures::add);
  private final WritePath writes = threads.path();

  @AfterEach
  void close() {
    threads.close();
    core.eventLoop().shutdownGracefully(0, 0, TimeUnit.SECONDS);
    assertThat(failures).isEmpty();
  }

  @Test
  void theWarmUpKeepsItsOwnFailuresButNotTheStores() {
    List<Throwable> passedOn = new ArrayList<>();
    StoreException damage = new StoreException("a block fails its checksum", true, null);
    try (JitWarmUp warmUp =
        new JitWarmUp(
            state,
            UnusedLog.INSTANCE,
            core,
            threads.path(),
            new Voter((_, _) -> {}),
            new SystemClock(),
            passedOn::add)) {
      warmUp.giveUp(new IllegalStateException("a made-up write was wrong"));
      warmUp.giveUp(damage);
    }

    assertThat(passedOn).containsExactly(damage);
  }

  @Test
  void batchesThatWereHeldBackAllTakeEffect() {
    writes.lead(1, new Voter(this::commit));
    send(Write.newBuilder().setCreateBucket(CreateBucket.getDefaultInstance())).join();

    assertThat(sendBatches()).allMatch(reply -> reply.join().getError() == ErrorCode.OK);

    assertThat(state.namespace().totals().objects()).isEqualTo((long) BATCHES * KEYS);
  }

  @Test
  void aSearchIsNotAmongTheReadsByWhichALeaderIsJudged() {
    CompletableFuture<Long> nextRead = new CompletableFuture<>();
    OldRecordWaits waits = threads.reads();

    threads.search(() -> nextRead.complete(waits.ordinary().begin() + waits.bulk().begin()));

    assertThat(nextRead.join()).as("each is the first of its pool").isEqualTo(2);
  }

  @Test
  void steppingDownAnswersEveryBatchAndLeavesRoomForTheNextEpoch() {
    CompletableFuture<Boolean> proposed = new CompletableFuture<>();
    writes.lead(1, new Voter((_, _) -> proposed.complete(true)));
    List<CompletableFuture<Reply>> replies = sendBatches();
    proposed.join();

    writes.stepDown();

    assertThat(replies.getFirst().join().getError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(replies.getLast().join().getError()).isEqualTo(ErrorCode.NOT_LEADER);
    replies.forEach(CompletableFuture::join);
    writes.lead(2, new Voter(this::commit));
    assertThat(sendBatches())
        .allMatch(reply -> reply.join().getError() == ErrorCode.NO_SUCH_BUCKET);
  }

  private record Voter(BiConsumer<ByteString, LongConsumer> log) implements Leadership {
    @Override
    public void propose(long epoch, ByteString payload, LongConsumer onCommitted) {
      log.accept(payload, onCommitted);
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
      return new VoterClocks("only", new SystemClock());
    }
  }

  private void commit(ByteString payload, LongConsumer onCommitted) {
    long index = state.appliedIndex() + 1;
    state.namespace().apply(List.of(new LoggedPayload(index, payload)), index, new byte[0]);
    onCommitted.accept(index);
  }

  private List<CompletableFuture<Reply>> sendBatches() {
    return IntStream.range(0, BATCHES).mapToObj(number -> send(batch(number))).toList();
  }

  private CompletableFuture<Reply> send(Write.Builder write) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    writes.write(Request.newBuilder().setWrite(write.setBucket("bucket")).build(), reply::complete);
    return reply;
  }

  private static Write.Builder batch(int number) {
    Batch.Builder batch = Batch.newBuilder();
    for (int i = 0; i < KEYS; i++) {
      Put.Builder put = Put.newBuilder();
      put.getRecordBuilder().setKey(ByteString.copyFromUtf8(number + "/" + i));
      batch.addOps(BatchOp.newBuilder().setPut(put));
    }
    return Write.newBuilder().setBatch(batch);
  }
}
