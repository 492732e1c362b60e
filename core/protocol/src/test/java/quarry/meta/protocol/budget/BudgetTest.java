package quarry.meta.protocol.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.LocalCall;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatMany;
import quarry.meta.protocol.wire.Write;

/** A small node's budget among callers that do as a test says, in virtual time. */
class BudgetTest {
  private static final int MIB = 1 << 20;
  private static final BudgetLimits LIMITS = BudgetLimits.of(256 * MIB, 64);

  /** Only one such reply has room at a time. */
  private static final Request LARGE_READ =
      Request.newBuilder()
          .setStatMany(
              StatMany.newBuilder()
                  .addAllKeys(Collections.nCopies(1000, ByteString.copyFromUtf8("k"))))
          .build();

  private final Budget budget = new Budget(LIMITS);
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> atNextTick = new ArrayList<>();

  /** The reads that have their room, and are with the workers. */
  private final ArrayDeque<Call> building = new ArrayDeque<>();

  @Test
  void aGreedyConnectionGetsAQuarterAndLeavesRoomForOthers() {
    Account greedy = new Caller("a").connection.requests;
    int taken = 0;
    while (greedy.take(MIB)) {
      taken++;
    }
    assertThat(taken).isEqualTo(17);
    assertThat(new Caller("b").connection.requests.take(32 * MIB)).isTrue();
  }

  @Test
  void largeHoldersLeaveRoomForSmallOnesAndAllKeepTheirAllowance() {
    while (new Caller("a").connection.requests.take(5 * MIB)) {}
    assertThat(new Caller("b").connection.requests.take(MIB)).isTrue();

    Account rest = new Caller("a").connection.requests;
    while (rest.takeEssential(1024)) {}
    Account modest = new Caller("b").connection.requests;
    assertThat(modest.take(BudgetLimits.ALLOWANCE_BYTES)).isTrue();
    assertThat(modest.take(1)).isFalse();
    assertThat(budget.usedBytes()).isBetween(63L * MIB, LIMITS.requestBytes());
  }

  @Test
  void aCutBudgetServesSmallCallersAndOutcomesAndLargeOnesOnceItIsWholeAgain() {
    budget.limitTo(3 * MIB);
    Caller caller = new Caller("a");

    caller.read();
    assertThat(building).isEmpty();
    assertThat(caller.connection.requests.take(8 * MIB)).isFalse();
    assertThat(caller.connection.refusal(8 * MIB).getError()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(caller.connection.requests.take(MIB)).isTrue();
    assertThat(new Caller("b").connection.replies.takeEssential(2 * MIB)).isTrue();

    budget.limitTo(Long.MAX_VALUE);
    runTasks();
    assertThat(building).hasSize(1);
    assertThat(caller.connection.requests.take(8 * MIB)).isTrue();
  }

  @Test
  void aConnectionThatAlwaysHasAPollWaitingGivesBackWhatABurstDrew() {
    Account polling = new Caller("a").connection.requests;
    assertThat(polling.take(100)).isTrue();
    assertThat(polling.take(BudgetLimits.ALLOWANCE_BYTES)).isTrue();
    assertThat(budget.usedBytes()).isPositive();

    polling.give(BudgetLimits.ALLOWANCE_BYTES);

    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aRefusalSaysWhetherWaitingCanHelp() {
    ConnectionBudget connection = new Caller("a").connection;
    assertThat(connection.refusal(52L * MIB).getCause()).isEqualTo(Cause.OVERLOADED);
    assertThat(connection.refusal(53L * MIB))
        .returns(ErrorCode.INVALID_ARGUMENT, Reply::getError)
        .extracting(Reply::getMessage)
        .asString()
        .contains("53 MiB", "52 MiB");
    assertThat(budget.refusals()).isEqualTo(2);
  }

  @Test
  void aSlowSenderHasAMinuteButOnlyASecondOnceOthersGoShort() {
    Caller patient = uploading(40 * MIB);
    runTicks(240);
    assertThat(patient.closed).isFalse();
    runTicks(1);
    assertThat(patient.closed).isTrue();
    patient.connection.requests.give(40 * MIB);

    Caller inTheWay = uploading(40 * MIB);
    Caller withinAllowance = uploading(1000);
    runTicks(4);
    assertThat(new Caller("b").connection.requests.take(20 * MIB)).isFalse();
    assertThat(inTheWay.closed).isFalse();
    runTicks(1);
    assertThat(inTheWay.closed).isTrue();
    assertThat(withinAllowance.closed).isFalse();
  }

  @Test
  void aReaderThatTricklesIsClosedAndOneThatKeepsUpIsNot() {
    Caller trickling = new Caller("a");
    Caller steady = new Caller("b");
    for (int i = 0; i < 1000; i++) {
      trickling.connection.beginSending(1);
    }
    steady.connection.beginSending(1);
    for (int tick = 0; tick <= 240; tick++) {
      steady.connection.beginSending(1);
      for (Caller caller : List.of(trickling, steady)) {
        caller.connection.finishSending(caller.connection.replies, 0);
      }
      runTicks(1);
    }
    assertThat(trickling.closed).isTrue();
    assertThat(steady.closed).isFalse();
  }

  @Test
  void whileOthersWaitAStalledReaderIsClosedAndOneOnASlowLinkIsNot() {
    Caller stalled = new Caller("a");
    Caller moving = new Caller("b");
    for (Caller reader : List.of(stalled, moving)) {
      assertThat(reader.connection.replies.take(8 * MIB)).isTrue();
      reader.connection.beginSending(8 * MIB);
      reader.unsent = 8 * MIB;
    }
    new Caller("c").read();
    for (int tick = 0; tick < 8; tick++) {
      moving.unsent -= 100_000;
      stalled.unsent -= 10_000;
      runTicks(1);
    }
    assertThat(moving.closed).isFalse();
    assertThat(stalled.closed).isTrue();
    stalled.connection.finishSending(stalled.connection.replies, 8 * MIB);
    runTasks();
    assertThat(building).hasSize(1);
  }

  @Test
  void connectionsTakeTurnsAtLargeRepliesHoweverManyEachAsksFor() {
    Caller greedy = new Caller("a");
    Caller modest = new Caller("b");
    for (int i = 0; i < 100; i++) {
      greedy.read();
    }
    modest.read();
    for (int i = 0; i < 2; i++) {
      assertThat(building).hasSize(1);
      building.remove().finish(Replies.ok(1));
      runTasks();
    }
    assertThat(modest.replies).containsExactly(Replies.ok(1));
    assertThat(greedy.replies).hasSize(1);
  }

  @Test
  void aReadThatFindsNoRoomForTwoSecondsIsRefused() {
    new Caller("a").read();
    Caller late = new Caller("b");
    late.read();
    late.read();
    runTicks(8);
    assertThat(late.replies).isEmpty();
    runTicks(1);
    assertThat(late.replies)
        .extracting(Reply::getCause)
        .containsExactly(Cause.OVERLOADED, Cause.OVERLOADED);
  }

  @Test
  void strangersPushOutTheirOwnOldestAndNeverAClient() {
    Caller client = new Caller("a");
    assertThat(client.connection.admitClient("job")).isTrue();
    Caller shakingHands = new Caller("b");
    List<Caller> flood = Stream.generate(() -> new Caller("a")).limit(100).toList();
    runTasks();
    assertThat(budget.connections()).isEqualTo(32);
    assertThat(List.of(client, shakingHands)).noneMatch(caller -> caller.closed);
    assertThat(flood.subList(0, 70)).allMatch(caller -> caller.closed);
    assertThat(flood.subList(70, 100)).noneMatch(caller -> caller.closed);
  }

  @Test
  void oneCredentialOnManyAddressesMakesWayForAnother() {
    List<Caller> hog = new ArrayList<>();
    for (Caller next = new Caller("0"); next.connection.admitClient("hog"); ) {
      hog.add(next);
      next = new Caller(Integer.toString(hog.size()));
    }
    assertThat(new Caller("a").connection.admitClient("admin")).isFalse();

    runTicks(BudgetLimits.NEWCOMER_TICKS);
    assertThat(new Caller("a").connection.admitClient("admin")).isTrue();

    runTasks();
    assertThat(hog.stream().filter(caller -> caller.closed)).containsExactly(hog.get(0));
  }

  @Test
  void aFewAdminsGetInThoughEachPlaceHasACredentialOfItsOwn() {
    for (int i = 0; new Caller("a" + i).connection.admitClient("client " + i); ) {
      i++;
    }
    List<Caller> admins = Stream.generate(() -> new Caller("b")).limit(2).toList();
    assertThat(admins).allMatch(admin -> admin.connection.admitAdmin("admin"));
    for (int i = 0; i < 6; i++) {
      assertThat(new Caller("b").connection.admitAdmin("admin")).isTrue();
    }
    runTicks(BudgetLimits.NEWCOMER_TICKS);
    assertThat(new Caller("c").connection.admitClient("latecomer")).isFalse();
    runTasks();
    assertThat(admins).noneMatch(admin -> admin.closed);

    admins.get(0).close();
    runTasks();
    assertThat(new Caller("b").connection.admitAdmin("admin")).isTrue();
  }

  @Test
  void aCallerWithEveryConnectionMakesWayForOtherCallersAndForNodes() {
    List<Caller> hog = new ArrayList<>();
    for (Caller next = new Caller("a"); next.connection.admitClient("hog"); ) {
      hog.add(next);
      next = new Caller("a");
    }
    assertThat(hog).hasSize(28);
    assertThat(new Caller("a").connection.admitClient("other")).isTrue();
    for (int i = 0; i < 3; i++) {
      assertThat(new Caller("c").connection.admitPeer()).isTrue();
    }
    runTasks();
    assertThat(hog.stream().filter(caller -> caller.closed))
        .containsExactly(hog.get(0), hog.get(1));
  }

  @Test
  void randomCallersNeverExceedItAndGiveEverythingBack() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Caller> callers = Stream.generate(() -> new Caller("a")).limit(8).toList();
      List<Runnable> undo = new ArrayList<>();
      for (int step = 0; step < 300; step++) {
        act(callers.get(random.nextInt(callers.size())), random, undo);
        assertThat(budget.usedBytes()).as("seed %d", seed).isBetween(0L, LIMITS.bytes());
      }
      undo.forEach(Runnable::run);
      for (runTasks(); !building.isEmpty(); runTasks()) {
        building.remove().finish(Replies.ok(1));
      }
      assertThat(callers).as("seed %d", seed).allMatch(each -> each.replies.size() == each.asked);
      callers.forEach(Caller::close);
      runTasks();
      assertThat(budget.usedBytes()).as("seed %d", seed).isZero();
      assertThat(budget.connections()).isZero();
    }
  }

  private void act(Caller caller, SplittableRandom random, List<Runnable> undo) {
    long bytes = 1L << random.nextInt(25);
    ConnectionBudget connection = caller.connection;
    switch (random.nextInt(8)) {
      case 0 -> caller.read();
      case 1 -> runTicks(1);
      case 2 -> {
        if (connection.requests.take(bytes)) {
          undo.add(() -> connection.requests.give(bytes));
        }
      }
      case 3 -> {
        if (connection.replies.take(bytes)) {
          connection.beginSending(bytes);
          undo.add(() -> connection.finishSending(connection.replies, bytes));
        }
      }
      case 4 -> {
        if (!building.isEmpty()) {
          building.remove().finish(Replies.ok(1));
        }
      }
      default -> {
        if (!undo.isEmpty()) {
          undo.remove(random.nextInt(undo.size())).run();
        }
      }
    }
  }

  /** Writers share the readers' credential, and some of their addresses. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 40, 1000})
  void readersNeitherDisplaceAWriterNorKeepOneOut(int addresses) {
    Random random = new Random(addresses);
    Request write =
        Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();
    List<Caller> writers = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      Caller caller = new Caller("host" + random.nextInt(addresses));
      if (step % 20 == 0) {
        assertThat(caller.connection.admitClient("jobs", true, () -> false)).isTrue();
        new LocalCall(write, caller.connection, null, reply -> {}).finish(Replies.ok(1));
        writers.add(caller);
      } else if (step % 700 == 1) {
        assertThat(caller.connection.admitPeer()).isTrue();
      } else if (!caller.connection.admitClient(random.nextInt(9) == 0 ? "other" : "jobs")) {
        caller.close();
      }
      assertThat(writers).as("at step %d", step).noneMatch(writer -> writer.closed);
      if (writers.size() > 4) { // Under half of the credential's share of 28 places.
        writers.remove(random.nextInt(writers.size())).close();
      }
      runTicks(1);
    }
  }

  @Test
  void writersAtOneAddressDoNotKeepOthersOut() {
    for (int i = 0; i < LIMITS.clientConnections(); i++) {
      ConnectionBudget writer = new Caller("a").connection;
      assertThat(writer.admitClient("jobs")).isTrue();
      writer.onWrite();
    }
    assertThat(new Caller("a").connection.admitClient("jobs", true, () -> false)).isFalse();
    assertThat(new Caller("b").connection.admitClient("jobs")).isTrue();
  }

  private Caller uploading(int bytes) {
    Caller caller = new Caller("a");
    assertThat(caller.connection.requests.take(bytes)).isTrue();
    caller.connection.setReceiving(true);
    return caller;
  }

  private void runTicks(int count) {
    for (int i = 0; i < count; i++) {
      tasks.addAll(atNextTick);
      atNextTick.clear();
      runTasks();
    }
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private final class Caller implements ConnectionBudget.Host {
    final ConnectionBudget connection;
    final List<Reply> replies = new ArrayList<>();
    int asked;
    long unsent;
    boolean closed;

    Caller(String address) {
      connection = budget.open(address, this);
    }

    void read() {
      asked++;
      new LocalCall(LARGE_READ, connection, null, replies::add).awaitRoom(building::add);
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void afterTick(Runnable task) {
      atNextTick.add(task);
    }

    @Override
    public long unsentBytes() {
      return unsent;
    }

    @Override
    public void close() {
      closed = true;
      tasks.add(() -> connection.onClosed());
    }
  }
}
