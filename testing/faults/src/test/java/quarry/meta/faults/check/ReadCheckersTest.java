package quarry.meta.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.faults.check.Story.BUCKET;
import static quarry.meta.faults.check.Story.NODE;
import static quarry.meta.faults.check.Story.item;
import static quarry.meta.faults.history.Freshness.DEFAULT;
import static quarry.meta.faults.history.Freshness.pinnedAt;
import static quarry.meta.faults.history.Freshness.staleBy;
import static quarry.meta.protocol.wire.ErrorCode.CURSOR_AHEAD;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.History;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Listed;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.history.Step;
import quarry.meta.faults.history.Usage;
import quarry.meta.protocol.wire.ErrorCode;

/** Each test adds to a history of three puts, first legally where it can, and then not. */
class ReadCheckersTest {
  private static final Item OLD = item("f/a", "old", 1);
  private static final Item NEW = item("f/a", "new", 2);
  private static final Item DEEP = item("f/d/x", "deep", 3);
  private static final long SECOND_US = 1_000_000;

  private final Story story = new Story();

  ReadCheckersTest() {
    story.put(1, OLD);
    story.put(2, NEW);
    story.put(3, DEEP);
    story.client = "java-2";
  }

  @Test
  void onlyS3MayLeaveOutAVersionAndItMustGetTheRestRight() throws IOException {
    story.client = "s3-1";
    Item third = item("f/a", "third", 4);
    story.write(OK, 4, 0, Step.put(third.asS3Shows()));
    story.logged(4, "f/a", third);
    story.stat(DEFAULT, 4, "f/a", third.asS3Shows());
    assertThat(story.broken()).isEmpty();

    story.stat(DEFAULT, 4, "f/a", NEW.asS3Shows());
    story.client = "json-1";
    story.stat(DEFAULT, 4, "f/a", third.asS3Shows());
    assertThat(new Report(story.events()::forEach).verdicts())
        .filteredOn(verdict -> verdict.violations() > 0)
        .singleElement()
        .returns("P6 right answers", Report.Verdict::name)
        .returns(2L, Report.Verdict::violations);
  }

  @Test
  void aValidReadMayBeRefusedButNotCalledWrong() throws IOException {
    Consumer<ErrorCode> fail =
        code ->
            story.add(
                new Event.Stat(story.call(code, 0), DEFAULT, BUCKET, List.of("f/a"), List.of()));
    fail.accept(ErrorCode.UNAVAILABLE);
    assertThat(story.broken()).isEmpty();
    fail.accept(ErrorCode.UPGRADE_REQUIRED);
    assertThat(story.broken()).containsExactly("P6");
  }

  @Test
  void aListingOfFullRecordsCannotLeaveOutALocation() throws IOException {
    Item placed = new Item("g/a", "placed", 10, "STANDARD", "ZGlzaw==", 4);
    story.put(4, placed);
    Query query = new Query(BUCKET, "g/", "", "", 10, true);
    Consumer<Item> list =
        item ->
            story.add(
                new Event.Page(
                    story.call(OK, 4),
                    DEFAULT,
                    query,
                    new Listed(List.of(item), List.of(), false)));

    list.accept(placed);
    thenBreaks("P6", () -> list.accept(placed.asListed()));
  }

  @Test
  void defaultReadsCannotMissAcknowledgedWrites() throws IOException {
    story.stat(DEFAULT, 3, "f/a", NEW);
    thenBreaks("P2", () -> story.stat(DEFAULT, 1, "f/a", OLD));
  }

  @Test
  void defaultReadsCannotMissWhatOthersHaveRead() throws IOException {
    story.stat(DEFAULT, 9, "f/a", NEW);
    thenBreaks("P2", () -> story.stat(DEFAULT, 8, "f/a", NEW));
  }

  @Test
  void sessionsCannotGoBack() throws IOException {
    story.stat(staleBy(100), 1, "f/a", OLD);
    story.stat(staleBy(100), 2, "f/a", NEW);
    thenBreaks("P3", () -> story.stat(staleBy(100), 1, "f/a", OLD));
  }

  @Test
  void sessionsSeeTheirOwnWrites() throws IOException {
    story.client = "java-1";
    thenBreaks("P3", () -> story.stat(staleBy(100), 2, "f/a", NEW));
  }

  @Test
  void staleReadsKeepToTheirBound() throws IOException {
    story.nowUs += SECOND_US;
    story.stat(staleBy(1500), 1, "f/a", OLD);
    thenBreaks("P3", () -> story.stat(staleBy(500), 1, "f/a", OLD));
  }

  @Test
  void viewsEqualTheLogAtTheirIndex() throws IOException {
    view(2, 1);
    thenBreaks("P4", () -> view(2, 2));
  }

  @Test
  void theInventoryHoldsEachObjectsNewestRecord() throws IOException {
    inventory(1, "f/a old 1");
    thenBreaks("P4", () -> inventory(2, "f/a old 1"));
  }

  @Test
  void viewsCannotGoBack() throws IOException {
    view(3, 2);
    thenBreaks("P4", () -> view(2, 1));
  }

  @Test
  void changeStreamsHaveNoGaps() throws IOException {
    changes(1, 3, story.log.subList(1, 3));
    thenBreaks("P4", () -> changes(0, 3, story.log.subList(1, 3)));
  }

  @Test
  void changeStreamsHaveNoRepeats() throws IOException {
    thenBreaks("P4", () -> changes(1, 3, story.log));
  }

  @Test
  void changesCarryTheOldRecord() throws IOException {
    thenBreaks(
        "P4", () -> story.log.set(1, new Change(2, 200, BUCKET, "f/a", null, NEW, null, null)));
  }

  @Test
  void cursorsFromTheClusterAreNeverAhead() throws IOException {
    thenBreaks(
        "P4", () -> story.add(new Event.Changes(story.call(CURSOR_AHEAD, 0), 3, 3, List.of())));
  }

  @Test
  void noBoundExceedsTheLagLimit() throws IOException {
    story.nowUs += 3 * SECOND_US;
    thenBreaks("P5", () -> story.stat(staleBy(60_000), 1, "f/a", OLD));
  }

  @Test
  void cutOffNodesGiveNoDefaultReads() throws IOException {
    cutOff();
    story.stat(staleBy(1000), 3, "f/a", NEW);
    thenBreaks("P5", () -> story.stat(DEFAULT, 3, "f/a", NEW));
  }

  @Test
  void cutOffNodesRefuseEvenPinnedReadsPastTheLimit() throws IOException {
    cutOff();
    story.stat(pinnedAt(1), 1, "f/a", OLD);
    story.nowUs += 2 * SECOND_US;
    thenBreaks("P5", () -> story.stat(pinnedAt(1), 1, "f/a", OLD));
  }

  @Test
  void oldRecordsUnderNewIndexesAreWrong() throws IOException {
    thenBreaks("P6", () -> story.stat(DEFAULT, 3, "f/a", OLD));
  }

  @Test
  void missingKeysAreWrong() throws IOException {
    story.stat(DEFAULT, 3, "f/never");
    thenBreaks("P6", () -> story.stat(DEFAULT, 3, "f/a"));
  }

  @Test
  void pinnedPagesCannotMove() throws IOException {
    thenBreaks("P6", () -> story.stat(pinnedAt(1), 2, "f/a", NEW));
  }

  @Test
  void shortPagesMustPromiseMore() throws IOException {
    list("", new Listed(List.of(NEW), List.of("f/d/"), false));
    list("", new Listed(List.of(NEW), List.of(), true));
    thenBreaks("P6", () -> list("", new Listed(List.of(NEW), List.of(), false)));
  }

  @Test
  void pagesCannotSkipKeys() throws IOException {
    list("f/a", new Listed(List.of(), List.of("f/d/"), false));
    thenBreaks("P6", () -> list("", new Listed(List.of(), List.of("f/d/"), false)));
  }

  @Test
  void pagesCannotRepeatPrefixes() throws IOException {
    list("f/d/", Listed.NOTHING);
    thenBreaks("P6", () -> list("f/d/", new Listed(List.of(), List.of("f/d/"), false)));
  }

  @Test
  void oneFailedWriteIsTooManyWhileOnlyListenersAreHarmed() throws IOException {
    long index = 4;
    for (String victim : List.of("voter-1", NODE)) {
      long start = story.nowUs;
      story.stat(DEFAULT, index - 1, "f/a", NEW);
      story.put(index, item("f/" + victim, victim, index));
      story.client = Call.PATIENT_WRITER;
      story.write(ErrorCode.UNAVAILABLE, 0, 0, Step.put(item("f/c", "refused-" + index++, 0)));
      story.add(new Event.Fault("kill", List.of(victim), start, story.nowUs, List.of(), start));
      assertThat(story.broken()).isEqualTo(victim.equals(NODE) ? List.of("progress") : List.of());
    }
  }

  @Test
  void writesMustGoOnWithoutListeners() throws IOException {
    long start = story.nowUs;
    story.add(new Event.Fault("kill", List.of(NODE), start, start + SECOND_US, List.of(), start));
    story.stat(DEFAULT, 3, "f/a", NEW);
    assertThat(story.broken()).containsExactly("progress");
    story.put(4, item("f/b", "during", 4));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void theClusterMustRecover() throws IOException {
    thenBreaks("progress", () -> story.add(new Event.Recovery(0, 1, "voter-1 does not answer")));
  }

  @Test
  void anInterfaceThatNeverAnswersProvesNothing() throws IOException {
    story.client = "json-1";
    thenBreaks("progress", () -> story.write(UNAVAILABLE, 0, 0, Step.delete("f/a")));
  }

  @Test
  void filesKeepEveryEvent(@TempDir Path dir) throws IOException {
    view(3, 2);
    list("", Listed.NOTHING);
    story.stat(staleBy(1), 3, "f/a", NEW);
    cutOff();
    try (Recorder recorder = new Recorder(dir.resolve("history"))) {
      story.events().forEach(recorder::record);
    }
    List<Event> read = new ArrayList<>();
    History.in(dir.resolve("history")).forEach(read::add);
    assertThat(read).isEqualTo(story.events());
  }

  private void thenBreaks(String checker, Runnable plant) throws IOException {
    assertThat(story.broken()).isEmpty();
    plant.run();
    assertThat(story.broken()).containsExactly(checker);
  }

  private void view(long index, int objects) {
    Map<String, Usage> rows = Map.of("STANDARD", new Usage(objects, objects * OLD.size()));
    story.add(new Event.View(story.call(OK, index), "bucket_usage", BUCKET, "", rows));
  }

  private void inventory(long index, String row) {
    Map<String, Usage> rows = Map.of(row, new Usage(1, OLD.size()));
    story.add(new Event.View(story.call(OK, index), "objects", BUCKET, "f/", rows));
  }

  private void changes(long after, long last, List<Change> changes) {
    story.add(new Event.Changes(story.call(OK, last), after, last, changes));
  }

  private void list(String after, Listed listed) {
    Query query = new Query(BUCKET, "f/", "/", after, 10, false);
    story.add(new Event.Page(story.call(OK, 3), DEFAULT, query, listed));
  }

  private void cutOff() {
    long start = story.nowUs - 1;
    story.add(
        new Event.Fault("cut", List.of(NODE), start, start + 9 * SECOND_US, List.of(NODE), 0));
  }
}
