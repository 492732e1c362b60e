package quarry.meta.requests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.ACCESS_DENIED;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;
import static quarry.meta.protocol.wire.ErrorCode.WRONG_CLUSTER;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.check.HandGate;
import quarry.meta.consensus.wire.Eras;
import quarry.meta.namespace.Loader;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.codec.CompleteMark;
import quarry.meta.namespace.read.LoopReader;
import quarry.meta.namespace.read.Reads;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchReader;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.Fetcher;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.PageWait;
import quarry.meta.namespace.store.PlainBatchReader;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.ObjectPages;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.requests.connection.ClientConnection;
import quarry.meta.requests.connection.WriteDoor;

/** Reads that share a packet, from their frames to their replies. */
class BatchedReadsTest implements LoopReader.Host, Fetcher {
  private static final int MIB = 1 << 20;
  private static final long INDEX = 9;
  private static final int KEYS = 3000;
  private static final List<String> BUCKETS = List.of("complete", "partial", "absent", "_bad");

  private final Random random = new Random(Long.getLong("seed", 1));
  private final Namespace namespace = load();
  private final HandGate replica = new HandGate();
  private final HandSocket socket = new HandSocket();
  private final Budget budget = new Budget(new BudgetLimits(16 * MIB, 16 * MIB, MIB, 64));
  private final LoopReader reader = new LoopReader(this, this);
  private final ReadScheduler listener = scheduler(reader);
  private final ReadScheduler voter = scheduler(null);
  private final ClientConnection connection =
      new ClientConnection(
          socket, socket, budget.open("caller", socket), WriteDoor.OPEN, this::handle);
  private final List<Integer> callSizes = new ArrayList<>();
  private ReadScheduler node = listener;
  private Runnable whileReading = () -> {};
  private final List<Runnable> stalled = new ArrayList<>();
  private boolean defers;
  private boolean lacksPages;
  private int pagesOfAWait = 1;
  private boolean isDiskStalled;
  private boolean isLoopStopped;
  private @Nullable Reply revoked;

  @BeforeEach
  void serve() {
    replica.identify(7);
    Eras.Builder eras = Eras.newBuilder().addFirstIndexes(1).addFingerprints(11);
    replica.know(eras.addFirstIndexes(5).addFingerprints(55).build(), INDEX);
    replica.check(INDEX);
  }

  @AfterEach
  void nothingIsLeft() {
    assertThat(connection.hasUnanswered()).isFalse();
    assertThat(budget.usedBytes()).isZero();
    namespace.close();
  }

  @Test
  void everyReadGetsTheReplyThatAVoterGivesItAlone() throws IOException {
    for (int round = 0; round < 60; round++) {
      node = round % 5 == 0 ? voter : listener;
      defers = random.nextBoolean();
      List<Request> requests = new ArrayList<>();
      for (Request envelope = anyEnvelope(); requests.size() < 200; ) {
        envelope = random.nextInt(40) == 0 ? anyEnvelope() : envelope;
        requests.add(anyRead(envelope));
      }
      ByteBuf frames = frames(requests);
      while (frames.isReadable()) {
        connection.onInput(frames.readSlice(1 + random.nextInt(frames.readableBytes())));
      }

      List<Reply> replies = settle();
      assertThat(replies).hasSameSizeAs(requests);
      for (int i = 0; i < requests.size(); i++) {
        Request request = requests.get(i);
        assertThat(plain(request, replies.get(i).toBuilder().clearId().build()))
            .as("%s", request)
            .isEqualTo(plain(request, alone(request)));
      }
    }
    assertThat(callSizes).anyMatch(size -> size > 30);
  }

  @Test
  void aBatchWaitsForACheckThatBeganAfterItCame() throws IOException {
    Runnable earlier = replica.startCheck(INDEX);
    send(stat(), stat());
    earlier.run();
    listener.wake();
    assertThat(errorsSoFar()).isEmpty();

    assertThat(settle()).extracting(Reply::getError).containsExactly(OK, OK);
    assertThat(callSizes).containsExactly(2);
  }

  @Test
  void aLoneReadsReplyTakesOnlyTheRoomThatItNeeds() throws IOException {
    send(stat());

    assertThat(settle()).extracting(Reply::getError).containsExactly(OK);
    assertThat(socket.written).singleElement().matches(buffer -> buffer.capacity() < 256);
  }

  @Test
  void aSessionThatIsAheadHoldsUpNoOther() throws IOException {
    Request.Builder stale = stat().setMaxStalenessMs(1000);
    send(stale.clone().setMinIndex(INDEX + 1), stale.clone().setMinIndex(INDEX), stale);

    assertThat(errorsSoFar()).containsExactly(OK, OK);
    assertThat(settle()).extracting(Reply::getError).containsExactly(UNAVAILABLE);
  }

  @Test
  void onlyTheSessionOfAnotherLogIsRefused() throws IOException {
    Request.Builder stat = stat().setSeenEra(11);
    send(stat.clone().setSeenIndex(4), stat.clone().setSeenIndex(5), stat.setSeenIndex(INDEX + 1));

    assertThat(settle()).extracting(Reply::getError).containsExactly(OK, WRONG_CLUSTER, OK);
  }

  @Test
  void noAnswerLeavesPastTheLagLimit() throws IOException {
    defers = true;
    whileReading = () -> replica.pass(HandGate.MAX_LAG.plusMillis(1));
    connection.onInput(frames(Collections.nCopies(30, stat().setMaxStalenessMs(1).build())));

    assertThat(errorsSoFar()).hasSize(30).containsOnly(UNAVAILABLE);
  }

  @Test
  void noAnswerLeavesAfterARevocation() throws IOException {
    defers = true;
    whileReading = () -> revoked = Replies.error(ACCESS_DENIED, "revoked");
    connection.onInput(frames(Collections.nCopies(30, stat().build())));

    assertThat(settle())
        .hasSize(30)
        .allMatch(reply -> reply.getError() == ACCESS_DENIED && reply.getBody().isEmpty());
  }

  @Test
  void withoutRoomForABatchTheAllowanceStillHoldsSomeOfItsReads() throws IOException {
    ConnectionBudget other = budget.open("other", new HandSocket());
    assertThat(other.requests.takeEssential(16 * MIB)).isTrue();
    connection.onInput(frames(Collections.nCopies(60, stat().build())));

    assertThat(settle()).extracting(Reply::getError).hasSize(60).containsOnly(OK, UNAVAILABLE);
    other.requests.give(16 * MIB);
  }

  @Test
  void listsThatWaitForTheDiskAreChargedToTheirCaller() {
    isDiskStalled = true;
    ConnectionBudget caller = budget.open("lister", new HandSocket());
    Request.Builder list = Request.newBuilder();
    list.getListObjectsBuilder().setBucket("complete").setMaxKeys(1);
    List<Reply> refusals = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      reader.add(new HandCall(list.build(), caller, refusals::add).deferred(), null);
    }
    socket.runTasks();
    List<Reply> atOnce = List.copyOf(refusals);
    reader.abandon();

    assertThat(atOnce).hasSizeBetween(600, 700).allMatch(reply -> reply.getError() == UNAVAILABLE);
  }

  @Test
  void aConnectionIsNotReadWhileManyReadsWaitForACheck() throws IOException {
    for (int i = 1; i < ReadScheduler.CROWDED_READS; i++) {
      listener.submit(Call.of(stat().build(), _ -> {}));
    }
    send(stat());
    assertThat(socket.reading).isTrue();
    send(stat());
    assertThat(socket.reading).isFalse();

    assertThat(settle()).extracting(Reply::getError).containsExactly(OK, OK);
    assertThat(socket.reading).isTrue();
  }

  @Test
  void itIsReadAgainAfterTheCheckThoughItsReadGoesOnWaiting() throws IOException {
    ConnectionBudget other = budget.open("other", new HandSocket());
    assertThat(other.replies.takeEssential(16 * MIB)).isTrue();
    for (int i = 0; i < ReadScheduler.CROWDED_READS; i++) {
      listener.submit(Call.of(stat().build(), _ -> {}));
    }
    Request.Builder list = Request.newBuilder();
    list.getListObjectsBuilder().setBucket("complete").setFullRecords(true);
    send(list);
    assertThat(socket.reading).isFalse();

    assertThat(settle()).isEmpty();
    assertThat(socket.reading).isTrue();
    other.replies.give(16 * MIB);
    assertThat(errorsSoFar()).containsExactly(OK);
  }

  @Test
  void longListsWaitForRoomForTheirReplies() throws IOException {
    ConnectionBudget other = budget.open("other", new HandSocket());
    assertThat(other.replies.takeEssential(16 * MIB)).isTrue();
    Request.Builder list = Request.newBuilder();
    list.getListObjectsBuilder().setBucket("complete");
    send(list, stat(), list);
    assertThat(settle()).extracting(Reply::getId).containsExactly(2L);

    other.replies.give(16 * MIB);
    assertThat(errorsSoFar()).containsExactly(OK, OK);
  }

  @Test
  void readsThatLackPagesWaitTogetherAndHoldUpNoOther() throws IOException {
    lacksPages = true;
    isDiskStalled = true;
    Request.Builder absent = stat();
    absent.getStatBuilder().setKey(key(KEYS));
    send(stat(), absent, stat());
    assertThat(settle()).extracting(Reply::getId).containsExactly(2L);
    assertThat(stalled).hasSize(2);

    stalled.forEach(Runnable::run);
    assertThat(errorsSoFar()).containsExactly(OK, OK);
  }

  @Test
  void readsThatWaitForPagesAreRefusedOnceTheirCredentialIsRevoked() throws IOException {
    lacksPages = true;
    isDiskStalled = true;
    send(stat(), stat());
    assertThat(settle()).isEmpty();

    revoked = Replies.error(ACCESS_DENIED, "revoked");
    isDiskStalled = false;
    stalled.forEach(Runnable::run);
    assertThat(settle()).extracting(Reply::getError).containsExactly(ACCESS_DENIED, ACCESS_DENIED);
  }

  @Test
  void abandonedBatchesAreRefusedOnceThoughTheirPagesComeLater() throws IOException {
    lacksPages = true;
    isDiskStalled = true;
    send(stat(), stat());
    assertThat(settle()).isEmpty();

    reader.abandon();
    isLoopStopped = true;
    stalled.forEach(Runnable::run);
    assertThat(errorsSoFar()).containsExactly(UNAVAILABLE, UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void behindASlowDiskOneConnectionHasOnlyItsShareThere(int pages) throws IOException {
    pagesOfAWait = pages;
    lacksPages = true;
    isDiskStalled = true;
    connection.onInput(frames(Collections.nCopies(900, stat().build())));
    assertThat(settle()).isEmpty();
    assertThat(stalled).hasSize(256 / pages + 1);

    reader.abandon();
    isDiskStalled = false;
    assertThat(settle()).hasSize(900);
  }

  /** Takes an answer back. A stat that was found may get its record with its page. */
  private void defer(ReadBatch batch, int read, BatchAnswers answers) {
    boolean isFound =
        answers.outcome(read) == BatchAnswers.Outcome.FOUND
            && batch.kind(read) != ReadBatch.Kind.LIST;
    byte[] value =
        isFound && (lacksPages || random.nextBoolean())
            ? Arrays.copyOfRange(answers.bytes(), answers.start(read), answers.end(read))
            : null;
    PageWait wait =
        new PageWait() {
          @Override
          public void load(Consumer<@Nullable StoreException> done) {
            if (isDiskStalled) {
              stalled.add(() -> done.accept(null));
            } else {
              socket.execute(() -> done.accept(null));
            }
          }

          @Override
          public int pages() {
            return pagesOfAWait;
          }

          @Override
          public byte @Nullable [] value() {
            return value;
          }
        };
    answers.defer(read, lacksPages || random.nextInt(4) > 0 ? wait : null);
  }

  private static Namespace load() {
    MemoryStore store = new MemoryStore();
    Loader loader = new Loader(store);
    for (String bucket : BUCKETS.subList(0, 2)) {
      loader.add(BucketRecord.newBuilder().setName(bucket).build());
      for (int i = 0; i < KEYS; i++) {
        ObjectRecord.Builder object = ObjectRecord.newBuilder().setKey(key(i)).setEtag("e" + i);
        object.setVersion(i + 1).setModifiedMs(1).setLocation(copyFromUtf8("x".repeat(i % 300)));
        loader.add(copyFromUtf8(bucket), object.build());
      }
    }
    store.write(
        List.of(new Row(CompleteMark.key(copyFromUtf8("complete")), CompleteMark.value(true))));
    loader.finish(INDEX, new byte[0]);
    return new Namespace(store, new NamespaceOptions("c", MIB, () -> 0, () -> 1));
  }

  private static ByteString key(int number) {
    return copyFromUtf8("é" + number / 20 + "/" + number);
  }

  private static Request.Builder stat() {
    return Request.newBuilder().setStat(Stat.newBuilder().setBucket("complete").setKey(key(0)));
  }

  private Request anyEnvelope() {
    Request.Builder envelope = Request.newBuilder().setRequireComplete(random.nextBoolean());
    if (random.nextBoolean()) {
      envelope.setMaxStalenessMs(1000);
    }
    if (random.nextBoolean()) {
      envelope.setHistoryId(anyOf(0, 7, 7, 7, 8)).setSeenEra(anyOf(0, 55, 55));
    }
    return envelope.build();
  }

  private Request anyRead(Request envelope) throws IOException {
    Request.Builder read = envelope.toBuilder().setMinIndex(random.nextInt(50) == 0 ? 10 : 9);
    read.setSeenIndex(random.nextInt(100) == 0 ? 2 : random.nextInt(5, 12));
    String bucket = BUCKETS.get(anyOf(0, 0, 0, 0, 0, 1, 1, 2, 3));
    ByteString key = key(random.nextInt(KEYS + 500));
    if (random.nextBoolean()) {
      return read.setStat(Stat.newBuilder().setBucket(bucket).setKey(key)).build();
    }
    ListObjects.Builder list = read.setPageFormValue(random.nextInt(3)).getListObjectsBuilder();
    list.setBucket(bucket).setPrefix(key.substring(0, random.nextInt(key.size())));
    list.setDelimiter(copyFromUtf8(anyOf(0, 1) == 0 ? "" : "/")).setMaxKeys(anyOf(0, 2, 20, 1000));
    if (random.nextBoolean()) {
      list.setContinuationToken(
          ObjectPages.parse(alone(read.build()).getBody()).getContinuationToken());
    } else if (random.nextBoolean()) {
      list.setStartAfter(key).setContinuationToken(random.nextInt(10) == 0 ? "bad" : "");
    }
    return read.build();
  }

  private int anyOf(int... values) {
    return values[random.nextInt(values.length)];
  }

  private static Reply plain(Request request, Reply reply) throws IOException {
    return request.hasListObjects()
        ? reply.toBuilder().setBody(ObjectPages.parse(reply.getBody()).toByteString()).build()
        : reply;
  }

  private Reply alone(Request request) {
    List<Reply> reply = new ArrayList<>(Stream.ofNullable(Validation.check(request)).toList());
    if (reply.isEmpty()) {
      voter.submit(Call.of(request, reply::add));
      check();
    }
    return reply.getFirst();
  }

  private void send(Request.Builder... requests) throws IOException {
    connection.onInput(frames(Stream.of(requests).map(Request.Builder::build).toList()));
  }

  private static ByteBuf frames(List<Request> requests) {
    ByteBuf frames = Unpooled.buffer();
    for (int i = 0; i < requests.size(); i++) {
      Frames.writeWithId(frames, requests.get(i), i + 1);
    }
    return frames;
  }

  private void check() {
    replica.check(INDEX);
    listener.wake();
    voter.wake();
    socket.runTasks();
    socket.timers.fireTimers();
    socket.runTasks();
  }

  /** A read that starts again alone needs a second check. */
  private List<Reply> settle() throws IOException {
    check();
    check();
    return socket.takeReplies().stream().sorted(Comparator.comparingLong(Reply::getId)).toList();
  }

  private List<ErrorCode> errorsSoFar() throws IOException {
    socket.runTasks();
    return socket.takeReplies().stream().map(Reply::getError).toList();
  }

  private void handle(Call call) {
    callSizes.add(call.size());
    call.requireAuthorized(() -> revoked);
    Reply invalid = Validation.check(call.request());
    if (invalid == null) {
      node.submit(call);
    } else {
      call.finish(invalid);
    }
  }

  private ReadScheduler scheduler(@Nullable LoopReader onLoop) {
    Consumer<Call> workers = call -> call.finish(namespace.read(call.request()));
    var readers =
        new ReadScheduler.Readers(onLoop, workers, ReadFixture.changesOf(replica, new ListLog()));
    return new ReadScheduler(socket, replica.gate, () -> {}, readers, new RequestCounters());
  }

  @Override
  public Reads reads() {
    return namespace.reads();
  }

  @Override
  public Reply failed(Request request, RuntimeException cause) {
    throw cause;
  }

  @Override
  public void later(Runnable task) {
    assertThat(isLoopStopped).isFalse();
    socket.execute(task);
  }

  @Override
  public long nanos() {
    return 0;
  }

  @Override
  public void waited() {}

  @Override
  public BatchReader batches() {
    BatchReader plain = new PlainBatchReader();
    return (view, batch, from, to, answers) -> {
      whileReading.run();
      int next = plain.answer(view, batch, from, random.nextInt(from, to) + 1, answers);
      for (int read = from; lacksPages && read < next; read++) {
        if (answers.outcome(read) == BatchAnswers.Outcome.FOUND) {
          defer(batch, read, answers);
        }
      }
      if (defers) {
        for (int i = random.nextInt(1, 4); i > 0; i--) {
          defer(batch, random.nextInt(from, next), answers);
        }
      }
      return next;
    };
  }

  @Override
  public Fetch start(StoreView view) {
    return new WholeFetch(view, isDiskStalled);
  }

  @Override
  public void submit() {}

  private record WholeFetch(StoreView view, boolean isStalled) implements Fetch {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return view.get(key);
    }

    @Override
    public StoreCursor cursor(byte[] from, byte[] to) {
      return view.cursor(from, isStalled ? from : to);
    }

    @Override
    public boolean isIncomplete() {
      return isStalled;
    }

    @Override
    public void load(Consumer<@Nullable StoreException> done) {
      if (!isStalled) {
        done.accept(null);
      }
    }
  }
}
