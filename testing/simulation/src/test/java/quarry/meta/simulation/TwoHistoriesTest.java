package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.wire.Position;
import quarry.meta.protocol.CursorTokens;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.disk.DiskImage;
import quarry.meta.simulation.load.Requests;

/** A listener keeps its disk while the voters are created again under the same cluster id. */
class TwoHistoriesTest {
  private static final long WHOLE_LOG = 1 << 20;
  private static final long SHORT_LOG = 200;

  private record Survivor(DiskImage disk, long index) {}

  /** The listener is ahead of the new log, within it, or behind all that is left of it. */
  @ParameterizedTest
  @CsvSource({
    "2, 2, 60, 5, false",
    "2, 2, 10, 40, false",
    "2, 2, 10, 200, true",
    "1, 2, 60, 5, false",
    "1, 2, 10, 200, true",
    "2, 1, 60, 5, false",
    "1, 1, 60, 5, false",
    "1, 1, 10, 40, false",
    "1, 1, 10, 200, true"
  })
  void itServesNothingAndKeepsItsData(
      int oldLevel, int newLevel, int oldWrites, int newWrites, boolean compacted) {
    Survivor survivor = survivorOf(new Story(1, setup(WHOLE_LOG), oldLevel), oldWrites);
    Story story = new Story(2, setup(compacted ? SHORT_LOG : WHOLE_LOG), newLevel);
    write(story, newWrites);

    assertRefusesAndKeepsItsData(story, survivor);
  }

  @Test
  void withoutAnIdItStillKeepsItsDataOnceTheNewLogHasPassedIt() {
    Survivor survivor = survivorOf(new Story(1, setup(WHOLE_LOG), FormatLevel.FIRST), 60);

    assertRefusesAndKeepsItsData(new Story(2, setup(SHORT_LOG), FormatLevel.FIRST), survivor);
  }

  @Test
  void withoutAnIdALaterTermThanTheVotersShowsAnotherHistory() {
    Story old = new Story(1, setup(WHOLE_LOG), FormatLevel.FIRST);
    for (int election = 0; election < 3; election++) {
      Machine leader = old.leader();
      leader.kill();
      old.write();
      leader.start();
    }
    Survivor survivor = survivorOf(old, 1);
    Story story = new Story(2, setup(SHORT_LOG), FormatLevel.FIRST);
    write(story, 200);

    assertRefusesAndKeepsItsData(story, survivor);
  }

  /** It was down throughout, so no check ever saw the voters behind it. */
  @Test
  void itKeepsTheLastCopyWhenVotersThatWentBackToOldDisksHavePassedIt() {
    Survivor survivor = survivorOf(beforeTheFork(), 30);
    Story story = afterGoingBack();
    write(story, 200);

    assertRefusesAndKeepsItsData(story, survivor);
  }

  @Test
  void whatItHasFoundOutlastsARestartAndTheVotersMemoryOfTheFork() {
    Survivor survivor = survivorOf(beforeTheFork(), 60);
    Story story = afterGoingBack();
    Survivor warned = warn(story, survivor);
    holdElections(story, 70);
    write(story, 200);

    assertRefusesAndKeepsItsData(story, warned);
  }

  @Test
  void itKeepsTheLastCopyThoughItWasDownUntilTheVotersForgotTheFork() {
    Survivor survivor = survivorOf(beforeTheFork(), 30);
    Story story = afterGoingBack();
    holdElections(story, 70);
    write(story, 200);

    assertRefusesAndKeepsItsData(story, survivor);
  }

  @Test
  void itKeepsTheLastCopyThoughItWasDownForSeventyRestarts() {
    Survivor survivor = survivorOf(beforeTheFork(), 30);
    Story story = afterGoingBack();
    write(story, 40);
    for (int restart = 0; restart < 70; restart++) {
      cutPower(story);
    }
    write(story, 200);
    Machine listener = restore(story, survivor);
    story.world.runFor(10 * SECONDS);

    assertThat(node(listener).namespace().appliedIndex()).isEqualTo(survivor.index());
  }

  @Test
  void itSetsItsStoreAsideIfTheVotersForgotItsEraBeforeLevelThree() {
    Survivor survivor = survivorOf(beforeTheFork(FormatLevel.SECOND), 30);
    Story story = beforeTheFork(FormatLevel.SECOND);
    story.cluster.machine("l1").kill();
    cutPower(story);
    write(story, 40);
    for (int restart = 0; restart < 70; restart++) {
      cutPower(story);
    }
    write(story, 200);

    Machine listener = restore(story, survivor);
    story.read(listener);

    assertThat(listener.disk().copy().storesSetAside())
        .extracting(Position::getIndex)
        .containsExactly(survivor.index());
  }

  /** The voters read their eras back from their stores, and another listener from a checkpoint. */
  @Test
  void aListenerThatWasMerelyDownForSeventyRestartsSetsNothingAside() {
    Story story = beforeTheFork();
    Survivor survivor = survivorOf(story, 30);
    story.heal();
    for (int restart = 0; restart < 70; restart++) {
      cutPower(story);
    }
    write(story, 200);
    Machine copied = restartEmpty(story);
    story.read(copied);

    Machine listener = restore(story, survivor);
    story.read(listener);

    assertThat(node(listener).replica().status().counters().checkpointsInstalled()).isOne();
    assertThat(listener.disk().copy().storesSetAside()).isEmpty();
    assertThat(node(copied).replica().gate().lineage().closed())
        .hasSizeGreaterThan(1)
        .doesNotHaveDuplicates()
        .isEqualTo(node(story.leader()).replica().gate().lineage().closed());
  }

  @Test
  void aSessionOfTheLogThatTheVotersLeftIsToldSo() {
    Story old = beforeTheFork();
    write(old, 30);
    Reply seen = ask(old, Requests.list().toBuilder().setSeenEra(0));
    Request.Builder read =
        Requests.list().toBuilder().setSeenIndex(seen.getIndex()).setSeenEra(seen.getEra());
    cutPower(old);
    Story story = afterGoingBack();
    write(story, 40);

    assertThat(ask(old, read).getError()).isEqualTo(ErrorCode.OK);
    assertThat(ask(story, read).getError()).isEqualTo(ErrorCode.WRONG_CLUSTER);
  }

  @Test
  void soIsASessionThatResumesFromItsToken() {
    assertToldOfTheOtherLog(false);
  }

  @Test
  void soIsAStreamThatStartsFromItsToken() {
    assertToldOfTheOtherLog(true);
  }

  @Test
  void soIsASessionThatWasIdleForSeventyElections() {
    Story old = beforeTheFork();
    Request.Builder kept = resumed(tokenOfSession(old));
    write(old, 30);
    Request.Builder lost = resumed(tokenOfSession(old));
    Story story = afterGoingBack();
    write(story, 40);
    holdElections(story, 70);

    assertThat(ask(story, kept).getError()).isEqualTo(ErrorCode.OK);
    assertThat(ask(story, lost).getError()).isEqualTo(ErrorCode.WRONG_CLUSTER);
  }

  /** This is what {@code trustIndex} sends. The stream that starts from a token is its control. */
  @Test
  @ExpectedToFail(value = "journal/assumptions.md", withExceptions = AssertionError.class)
  void soIsAStreamThatStartsFromABareIndex() {
    Story old = beforeTheFork();
    write(old, 30);
    Request.Builder read = resumed(tokenOfSession(old)).clearSeenIndex().clearSeenEra();
    read.setReadChanges(ReadChanges.newBuilder().setAfterIndex(read.getMinIndex()));
    assertRefusedInTheOtherLog(old, read);
  }

  private static void assertToldOfTheOtherLog(boolean readsChanges) {
    Story old = beforeTheFork();
    write(old, 30);
    Request.Builder read = resumed(tokenOfSession(old));
    if (readsChanges) {
      read.setReadChanges(ReadChanges.newBuilder().setAfterIndex(read.getMinIndex()));
    }
    assertRefusedInTheOtherLog(old, read);
  }

  private static void assertRefusedInTheOtherLog(Story old, Request.Builder read) {
    Story story = afterGoingBack();
    write(story, (int) (old.committed() - story.committed()) + 1);

    assertThat(ask(old, read).getError()).isEqualTo(ErrorCode.OK);
    assertThat(ask(story, read).getError()).isEqualTo(ErrorCode.WRONG_CLUSTER);
  }

  /** A session's token has no hash, and has an era only if the node allows it. */
  private static String tokenOfSession(Story story) {
    Reply seen = ask(story, Requests.list().toBuilder().setHistoryId(0).setSeenEra(0));
    return CursorTokens.format(
        LogCursor.newBuilder()
            .setHistoryId(seen.getHistoryId())
            .setIndex(seen.getIndex())
            .setEra(seen.getEraGoesInTokens() ? seen.getEra() : 0)
            .setEraIndex(seen.getIndex())
            .build());
  }

  private static Request.Builder resumed(String token) {
    LogCursor cursor = CursorTokens.parse(token);
    return Requests.list().toBuilder()
        .setHistoryId(cursor.getHistoryId())
        .setMinIndex(cursor.getIndex())
        .setSeenIndex(cursor.getEraIndex())
        .setSeenEra(cursor.getEra());
  }

  private static Reply ask(Story story, Request.Builder read) {
    List<Reply> replies = new ArrayList<>();
    node(story.leader()).handle(read.build(), replies::add);
    story.world.runFor(SECONDS);
    assertThat(replies).hasSize(1);
    return replies.getFirst();
  }

  @Test
  void itGoesOnOnceTheVotersAreBackOnItsOwnLog() {
    Story story = beforeTheFork();
    Survivor warned = warn(afterGoingBack(), survivorOf(story, 60));
    story.heal();
    write(story, 200);
    Machine listener = restore(story, warned);
    story.read(listener);

    // Having served, it is like any other listener.
    story.world.runFor(SECONDS);
    listener.kill();
    holdElections(story, 70);
    write(story, 200);
    listener.start();
    story.read(listener);
    assertThat(node(listener).replica().status().counters().checkpointsInstalled()).isOne();
  }

  /** Until it has converted its folder, its live store is empty and names no history. */
  @ParameterizedTest
  @CsvSource({"2, 10, 200", "1, 60, 5"})
  void aReleasedListenerKeepsItsDataWhileItConverts(int newLevel, int oldWrites, int newWrites) {
    Story old = new Story(1, setup(SHORT_LOG), FormatLevel.FIRST);
    Survivor survivor = survivorOf(old, oldWrites, true);
    Story story = new Story(2, setup(SHORT_LOG), newLevel);
    write(story, newWrites);

    Machine listener = restore(story, survivor);
    // The checkers would take the end of the conversion for a fork.
    node(listener).checkpoints().slowConversions(1000 * SECONDS);
    story.world.runFor(2 * SECONDS);
    assertThat(node(listener).replica().holdsOtherHistory()).isTrue();
    write(story, 200);
    story.world.runFor(5 * SECONDS);

    assertThat(node(listener).checkpoints().unfinishedConversion()).isNotNull();
    assertThat(node(listener).replica().status().commitIndex()).isEqualTo(survivor.index());
  }

  /** A listener that is copying its first checkpoint has no history to name either. */
  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.FIRST, FormatLevel.SECOND})
  void anEmptyListenerCannotPassTheOtherHistoryOn(int oldLevel) {
    Survivor survivor = survivorOf(new Story(1, setup(WHOLE_LOG), oldLevel), 10);
    Story story = new Story(2, setup(SHORT_LOG));
    write(story, 200);

    Machine empty = restartEmpty(story);
    node(empty).checkpoints().slowConversions(10 * SECONDS);
    story.cluster.machine("l1").alsoSeed(empty.peer());
    restore(story, survivor);
    story.read(empty);

    assertServesNothingAndHolds(story, survivor);
  }

  @Test
  void aListenerThatMissedTheUpgradeIsOfTheSameHistory() {
    Story story = new Story(1, setup(SHORT_LOG), FormatLevel.FIRST);
    Machine listener = story.cluster.machine("l1");
    write(story, 10);
    node(listener).flush();
    story.world.runFor(SECONDS);
    listener.kill();
    story.cluster.upgrade();
    write(story, 200);

    listener.start();
    story.read(listener);

    assertThat(node(listener).replica().gate().historyId())
        .isNotZero()
        .isEqualTo(node(story.leader()).replica().gate().historyId());
  }

  @Test
  void aListenerReportsVotersThatWentBackPastAPromotion() {
    Story before = beforeTheFork();
    before.addVoter(before.cluster.machine("v4"));
    Survivor survivor = survivorOf(before, 1);

    assertRefusesAndKeepsItsData(afterGoingBack(), survivor);
  }

  private static void assertRefusesAndKeepsItsData(Story story, Survivor survivor) {
    Machine listener = restore(story, survivor);
    story.await(() -> node(listener).replica().holdsOtherHistory());
    // A new listener must not be fed by it, and the checkers would see that.
    Machine newcomer = restartEmpty(story);
    write(story, 200);
    story.read(newcomer);

    assertServesNothingAndHolds(story, survivor);
  }

  /** Gives the same log each time. */
  private static Story beforeTheFork() {
    return beforeTheFork(FormatLevel.NEWEST);
  }

  private static Story beforeTheFork(int level) {
    Story story = new Story(1, setup(SHORT_LOG), level);
    write(story, 10);
    story.world.runFor(SECONDS);
    return story;
  }

  /** To voters, old disks look like a power cut at the time of the copy. */
  private static Story afterGoingBack() {
    Story story = beforeTheFork();
    story.cluster.machine("l1").kill();
    cutPower(story);
    return story;
  }

  private static void cutPower(Story story) {
    story.cluster.voters().forEach(Machine::cutPower);
    story.cluster.voters().forEach(Machine::start);
    story.write();
  }

  /** Lets the listener find that the voters are behind it. */
  private static Survivor warn(Story story, Survivor survivor) {
    Machine listener = restore(story, survivor);
    story.await(() -> node(listener).replica().holdsOtherHistory());
    story.world.runFor(SECONDS);
    listener.kill();
    return new Survivor(listener.disk().copy(), survivor.index());
  }

  private static void holdElections(Story story, int count) {
    for (int election = 0; election < count; election++) {
      Machine leader = story.leader();
      leader.kill();
      story.write();
      leader.start();
      story.world.runFor(SECONDS);
    }
  }

  private static Machine restore(Story story, Survivor survivor) {
    Machine listener = story.cluster.machine("l1");
    listener.kill();
    listener.disk().restore(survivor.disk());
    listener.start();
    return listener;
  }

  private static Machine restartEmpty(Story story) {
    Machine newcomer = story.cluster.machine("l2");
    newcomer.kill();
    newcomer.disk().wipe();
    newcomer.start();
    return newcomer;
  }

  private static void assertServesNothingAndHolds(Story story, Survivor survivor) {
    Machine listener = story.cluster.machine("l1");
    List<Reply> replies = new ArrayList<>();
    node(listener).handle(Requests.list(), replies::add);
    node(listener).handle(Requests.list().toBuilder().setMaxStalenessMs(-1).build(), replies::add);
    story.world.runFor(5 * SECONDS);
    assertThat(replies)
        .extracting(Reply::getError)
        .containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE);
    assertThat(node(listener).namespace().appliedIndex()).isEqualTo(survivor.index());
    assertThat(node(listener).replica().status().commitIndex()).isEqualTo(survivor.index());
  }

  private static Survivor survivorOf(Story old, int writes) {
    return survivorOf(old, writes, false);
  }

  private static Survivor survivorOf(Story old, int writes, boolean released) {
    Machine listener = old.cluster.machine("l1");
    write(old, writes);
    old.world.runFor(SECONDS); // Lets the spare attempts at the last write finish.
    old.read(listener);
    // So that it applies nothing at its next start, which the checkers would take for a fork.
    old.isolate(List.of(listener));
    old.world.runFor(SECONDS);
    node(listener).flush();
    old.world.runFor(SECONDS);
    long index = node(listener).namespace().appliedIndex();
    if (released) {
      node(listener).checkpoints().leaveReleasedFolder();
    }
    listener.kill();
    return new Survivor(listener.disk().copy(), index);
  }

  private static Setup setup(long retentionBytes) {
    return Setup.plain(3, 2).withCatchUp(retentionBytes, 4_000, 1_000_000);
  }

  private static void write(Story story, int count) {
    long goal = story.committed() + count;
    while (story.committed() < goal) {
      story.write();
    }
  }
}
