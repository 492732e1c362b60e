package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.check.HandGate;
import quarry.meta.namespace.write.WriteReplies;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import quarry.meta.requests.connection.ClientConnection;
import quarry.meta.requests.connection.WriteDoor;

/** A connection, its share of the workers and its budget, with each step taken by hand. */
class ClientConnectionTest {
  private static final int MIB = 1 << 20;
  private static final Request STAT =
      Request.newBuilder().setStat(Stat.getDefaultInstance()).build();
  private static final Request LIST =
      Request.newBuilder().setListObjects(ListObjects.getDefaultInstance()).build();
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.getDefaultInstance()).build();
  private static final Reply LARGE =
      Reply.newBuilder().setBody(ByteString.copyFrom(new byte[MIB])).build();

  private final Budget budget = new Budget(new BudgetLimits(64 * MIB, 16 * MIB, MIB, 64));
  private final HandGate replica = new HandGate();
  private final List<Call> atWorkers = new ArrayList<>();
  private Consumer<Call> route = call -> call.awaitShare(next -> next.awaitRoom(atWorkers::add));
  private final HandSocket socket = new HandSocket();
  private final ConnectionBudget held = budget.open("caller", socket);
  private final ClientConnection connection =
      new ClientConnection(socket, socket, held, WriteDoor.OPEN, call -> route.accept(call));

  @BeforeEach
  void serve() {
    replica.check(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 1 << 20})
  void aWriteThatTheLeaderHasNoRoomForIsRefusedUnparsed(int pieceBytes) throws IOException {
    List<String> asked = new ArrayList<>();
    WriteDoor door =
        new WriteDoor() {
          @Override
          public boolean isCrowded() {
            return true;
          }

          @Override
          public boolean admits(String keyId, long session, boolean isBulk) {
            asked.add(keyId + " " + session + " " + isBulk);
            return keyId.equals("modest");
          }
        };
    assertThat(held.admitClient("hog")).isTrue();
    Request.Builder batch = Request.newBuilder();
    batch.getWriteIdBuilder().setSession(9);
    for (int i = 0; i < Limits.BULK_KEYS; i++) {
      batch.getWriteBuilder().setBucket("b").getBatchBuilder().addOpsBuilder().getPutBuilder();
    }
    ByteBuf input = Unpooled.buffer();
    Frames.writeWithId(input, batch.build(), 1);
    Frames.writeWithId(input, WRITE.toBuilder().setCallerKeyId("modest").build(), 2);
    Frames.writeWithId(input, WRITE, 3);
    Frames.writeWithId(input, STAT.toBuilder().setCaller("x").build(), 4);
    ClientConnection crowded = new ClientConnection(socket, socket, held, door, atWorkers::add);

    while (input.isReadable()) {
      crowded.onInput(input.readSlice(Math.min(pieceBytes, input.readableBytes())));
    }
    socket.runTasks();

    assertThat(asked).containsExactly("hog 9 true", "modest 0 false", "hog 0 false");
    assertThat(socket.takeReplies())
        .containsExactly(
            WriteReplies.OVERLOADED.toBuilder().setId(1).build(),
            WriteReplies.OVERLOADED.toBuilder().setId(3).build());
    assertThat(atWorkers).extracting(call -> call.request().getId()).containsExactly(2L, 4L);
  }

  @Test
  void readingStopsAtTheLimitOfRequestsInFlight() throws IOException {
    for (int i = 1; i < Limits.REQUESTS_IN_FLIGHT; i++) {
      send(STAT);
    }
    assertThat(socket.reading).isTrue();
    send(STAT);
    assertThat(socket.reading).isFalse();
    answer(Replies.ok(1));
    assertThat(socket.reading).isTrue();
  }

  @Test
  void aConnectionIsNotReadWhileManyReadsAwaitTheirCredentialsTurn() throws IOException {
    route = new LoopTurns(socket, new LoadShedder(new RequestCounters()), atWorkers::add);
    for (int sent = 0; sent <= atWorkers.size() + LoopTurns.CROWDED_READS; sent++) {
      assertThat(socket.reading).isTrue();
      send(LIST);
    }
    assertThat(socket.reading).isFalse();

    for (int turn = 0; turn < 100; turn++) {
      socket.timers.fireTimers();
    }
    answer(Replies.ok(1));

    assertThat(socket.reading).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/processor-shared-by-connection.md",
      withExceptions = AssertionError.class)
  void noConnectionOfACredentialIsReadWhileManyOfItsReadsAwaitItsTurn() throws IOException {
    route = new LoopTurns(socket, new LoadShedder(new RequestCounters()), atWorkers::add);
    HandSocket second = new HandSocket();
    ConnectionBudget ofSecond = budget.open("caller", second);
    assertThat(held.admitClient("hog") && ofSecond.admitClient("hog")).isTrue();
    ClientConnection other =
        new ClientConnection(socket, second, ofSecond, WriteDoor.OPEN, route::accept);
    while (socket.reading) {
      send(LIST);
    }

    other.onInput(Unpooled.EMPTY_BUFFER);

    assertThat(second.reading).isFalse();
  }

  @Test
  void aCallerThatTakesNoRepliesIsNotReadAndGetsNoWorkUntilItDoes() throws IOException {
    setWritable(false);
    send(STAT);
    assertThat(socket.reading).isFalse();
    assertThat(atWorkers).isEmpty();

    setWritable(true);
    assertThat(socket.reading).isTrue();
    assertThat(atWorkers).hasSize(1);
  }

  @Test
  void theHeldReadsOfACallerThatHasGoneEndWithoutWork() throws IOException {
    setWritable(false);
    send(STAT.toBuilder().setCaller("x".repeat(MIB)).build());
    assertThat(budget.usedBytes()).isPositive();

    hangUp();
    assertThat(atWorkers).isEmpty();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aReplyKeepsItsMemoryUntilTheSocketHasTakenIt() throws IOException {
    socket.unsentBytes = MIB;
    send(STAT);
    answer(LARGE);
    assertThat(budget.usedBytes()).isGreaterThan(MIB / 2);

    socket.afterSending.forEach(Runnable::run);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aListHasRoomForItsLargestReplyBeforeItIsBuiltAndKeepsOnlyWhatItUsed() throws IOException {
    send(LIST);
    assertThat(atWorkers).hasSize(1);
    assertThat(budget.usedBytes()).isGreaterThan(2 * MIB);

    socket.unsentBytes = 1;
    answer(Replies.ok(1));
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aListThatWaitsForRoomEndsWhenItsCallerGoes() throws IOException {
    fillReplyPool();
    send(LIST);
    assertThat(atWorkers).isEmpty();
    assertThat(connection.hasUnanswered()).isTrue();

    hangUp();
    assertThat(connection.hasUnanswered()).isFalse();
  }

  @Test
  void aWriteWhoseOutcomeFindsNoRoomClosesTheConnection() throws IOException {
    fillReplyPool();
    send(WRITE);
    answer(LARGE);
    assertThat(socket.written).isEmpty();
    assertThat(socket.open).isFalse();
  }

  @Test
  void aFrameThatIsLeftHalfSentClosesTheConnectionAfterAMinute() throws IOException {
    connection.onInput(Unpooled.buffer().writeInt(100).writeByte(0));
    tick(59);
    assertThat(socket.open).isTrue();
    tick(2);
    assertThat(socket.open).isFalse();
  }

  @Test
  void aStoppingNodeRefusesNewRequestsAndAnswersEarlierOnes() throws IOException {
    send(STAT);
    connection.refuseNewRequests();
    send(STAT);
    answer(Replies.ok(1));
    assertThat(atWorkers).isEmpty();
    assertThat(socket.takeReplies())
        .extracting(Reply::getError)
        .containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.OK);
  }

  @Test
  void aReplyThatCouldNeverFitIsNotCalledAnOverload() throws IOException {
    send(STAT);
    answer(Reply.newBuilder().setBody(ByteString.copyFrom(new byte[14 * MIB])).build());
    assertThat(socket.takeReplies())
        .containsExactly(Replies.tooLarge().toBuilder().setId(1).build());
  }

  @Test
  void aReadThatOutlastsTheLagLimitAtAWorkerIsRefused() throws IOException {
    ChangeFeed unused = ReadFixture.changesOf(replica, new ListLog());
    ReadScheduler path =
        new ReadScheduler(
            socket,
            replica.gate,
            () -> {},
            new ReadScheduler.Readers(null, atWorkers::add, unused),
            new RequestCounters());
    ByteBuf frame = Unpooled.buffer();
    Frames.writeWithId(frame, STAT.toBuilder().setMaxStalenessMs(60_000).build(), 1);
    new ClientConnection(socket, socket, held, WriteDoor.OPEN, path::submit).onInput(frame);

    replica.pass(HandGate.MAX_LAG.plusMillis(1));
    answer(Replies.ok(1));

    assertThat(socket.takeReplies())
        .extracting(Reply::getMessage)
        .containsExactly(Freshness.LAGGING.getMessage());
  }

  private void send(Request request) throws IOException {
    ByteBuf frame = Unpooled.buffer();
    Frames.writeWithId(frame, request, 1);
    connection.onInput(frame);
    socket.runTasks();
  }

  private void answer(Reply reply) {
    atWorkers.removeFirst().finish(reply);
    socket.runTasks();
  }

  private void setWritable(boolean writable) {
    socket.writable = writable;
    connection.onWritabilityChanged();
    socket.runTasks();
  }

  private void hangUp() {
    socket.close();
    held.onClosed();
    connection.onClosed();
  }

  private void tick(int seconds) {
    for (long ms = 0; ms < seconds * 1000L; ms += BudgetLimits.TICK_MS) {
      socket.timers.fireTimers();
    }
  }

  private void fillReplyPool() {
    assertThat(budget.open("other", new HandSocket()).replies.takeEssential(16 * MIB)).isTrue();
  }
}
