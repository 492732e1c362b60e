package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.ledgerview.FakeCluster.Op.put;

import example.UsageByExtension;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.follow.Source;
import quarry.meta.ledgerview.host.ViewStatus;
import quarry.meta.ledgerview.view.Column;
import quarry.meta.ledgerview.view.PrefixUsage;
import quarry.meta.ledgerview.view.StoredObject;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Which of two mirrors that disagree keeps a view, and what is shown of one that fails. */
class DefinitionTest extends OnEachEngine {
  private static final String DEFINITION =
      "SELECT definition FROM view_progress WHERE view_name = 'prefix_usage'";

  /** Past the time for which a starting mirror waits for another's commit. */
  private static final int STEPS_TO_DECIDE = 110;

  @Test
  void aRestartWithANewDepthRebuildsAndTheOldStandbyCannotRevertIt() throws Exception {
    MirrorProcess paused = rig.startBuilt();
    MirrorProcess changed = rig.start(List.of(new PrefixUsage(3)));
    rig.pollUnchecked(STEPS_TO_DECIDE, changed);
    assertThat(rig.query(DEFINITION)).containsExactly("depth=3");

    MirrorProcess standby = rig.start();
    rig.pollUnchecked(STEPS_TO_DECIDE, standby);
    rig.traffic(25, paused, standby, changed);
    rig.settle(paused, standby, changed);
    assertThat(rig.query(DEFINITION)).containsExactly("depth=3");
    assertThat(paused.refusals.getLast()).contains("redefined", "ledgerview rebuild");
    assertThat(standby.refusals.getLast()).contains("has replaced this mirror's");
    assertThat(changed.refusals).isEmpty();

    rig.requestRebuild(new PrefixUsage(2));
    rig.settle(standby, changed);
    assertThat(rig.query(DEFINITION)).containsExactly("depth=2");
  }

  @Test
  void aRequestedDefinitionIsSwappedInThoughTheOldMirrorIsAlwaysAhead() throws Exception {
    MirrorProcess old = rig.startBuilt();
    List<Runnable> replies = new ArrayList<>();
    MirrorProcess far = rig.start(holding(replies), List.of(new PrefixUsage(3)));
    rig.requestRebuild(new PrefixUsage(3));
    for (int step = 0; step < 200 && rig.query(DEFINITION).contains("depth=2"); step++) {
      // The other mirror has always read an entry less when it commits.
      cluster.writeRandom(1);
      rig.pollUnchecked(4, old);
      replies.forEach(Runnable::run);
      replies.clear();
      rig.pollUnchecked(1, far);
    }
    assertThat(rig.query(DEFINITION)).containsExactly("depth=3");
  }

  @Test
  void aRunWithOtherOptionsLeavesAViewThatAnotherMirrorKeeps() throws Exception {
    MirrorProcess right = rig.startBuilt();
    MirrorProcess stray = rig.start(List.of(new PrefixUsage(3)));
    rig.traffic(25, right, stray);
    rig.pollUnchecked(STEPS_TO_DECIDE, stray);
    rig.settle(right, stray);
    assertThat(rig.query(DEFINITION)).containsExactly("depth=2");
    assertThat(stray.refusals.getLast()).contains("another mirror was keeping it");
  }

  @Test
  void aRunWithoutADepthKeepsTheStoredOneAndFollowsARequestForAnother() throws Exception {
    rig.startBuilt().close();
    List<View> views = new ArrayList<>(Rig.VIEWS);
    views.set(1, PrefixUsage.atStoredDepth());
    MirrorProcess plain = rig.start(views);
    rig.traffic(5, plain);
    rig.settle(plain);
    assertThat(rig.query(DEFINITION)).containsExactly("depth=2");

    rig.requestRebuild(new PrefixUsage(1));
    rig.settle(plain);
    assertThat(rig.query(DEFINITION)).containsExactly("depth=1");
    assertThat(plain.builds).isZero();
  }

  @Test
  void otherColumnsUnderTheSameNameAreRefused() throws Exception {
    rig.startBuilt().close();
    Table other = Table.totals("bucket_usage", List.of(Column.text("owner")), "bytes");
    MirrorProcess mirror = rig.start(List.of(new Faulty(other, _ -> {})));
    rig.traffic(3, mirror);
    assertThat(mirror.failures.getFirst()).hasMessageContaining("other columns need a new name");
    assertThat(mirror.builds).isZero();
  }

  @Test
  void anotherTypeOrKeyUnderTheSameNameIsRefusedAndStatusSaysSo() throws Exception {
    rig.startBuilt().close();
    Engine.execute(rig.url, "UPDATE ledgerview_generations SET committed_at_ms = 1");
    Column bucket = Column.text("bucket");
    List<List<Column>> keys = new ArrayList<>();
    keys.add(List.of(bucket, Column.number("storage_class")));
    keys.add(List.of(bucket));
    if (engine == Engine.POSTGRES) {
      keys.add(List.of(bucket, Column.anyText("storage_class")));
    }
    for (List<Column> key : keys) {
      MirrorProcess mirror =
          rig.start(List.of(new Faulty(Table.totals("bucket_usage", key, "bytes"), _ -> {})));
      rig.traffic(3, mirror);
      assertThat(mirror.failures.getFirst())
          .hasMessageContaining("other columns need a new name")
          .hasMessage(rig.status("bucket_usage").problem());
      assertThat(mirror.builds).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "exception, IllegalStateException: no",
    "error, NoClassDefFoundError: gone",
    "columns, 'emitted 1 columns, not 3'",
    "type, bucket must be a String",
    "nul, bucket holds a NUL"
  })
  void aKeyThatAViewFailsOnIsNamedAndStopsNoOtherView(String fault, String message)
      throws Exception {
    Consumer<View.Rows> misbehave =
        rows -> {
          switch (fault) {
            case "exception" -> throw new IllegalStateException("no");
            case "error" -> throw new NoClassDefFoundError("gone");
            case "columns" -> rows.emit("logs");
            case "type" -> rows.emit(1L, "gz", 1L);
            default -> rows.emit("a\0b", "gz", 1L);
          }
        };
    List<View> views = new ArrayList<>(Rig.VIEWS);
    views.add(new Faulty(new UsageByExtension().table(), misbehave));
    MirrorProcess mirror = rig.start(views);
    cluster.write(put("fine", 1));
    rig.settle(mirror);
    cluster.write(put("bad\n", 1));
    rig.traffic(25, mirror);
    rig.pollUnchecked(25, mirror);

    assertThat(rig.status("usage_by_extension").problem())
        .contains("the key 'bad\\x0a' in bucket logs", message);
    assertThat(rig.step())
        .containsEntry("usage_by_extension", 1L)
        .containsEntry("bucket_usage", cluster.head());
    assertThat(rig.status("bucket_usage").problem()).isNull();
  }

  /** Skipping the key would give rows that are not those of the log up to their index. */
  @Test
  void suchAViewStopsNoBillingAndGoesOnExactlyOnceItsMapSucceeds() throws Exception {
    AtomicBoolean isBroken = new AtomicBoolean(true);
    List<View> views = new ArrayList<>(Rig.VIEWS);
    views.add(
        new Faulty(
            new UsageByExtension().table(),
            rows -> {
              rows.emit("logs", "gz", 5L);
              if (isBroken.get()) {
                throw new IllegalStateException("no");
              }
            }));
    String ofBadKey = "SELECT objects, bytes FROM usage_by_extension WHERE extension = 'gz'";
    MirrorProcess mirror = rig.start(views).withMeter(null, null);
    cluster.write(put("fine", 1));
    rig.settle(mirror);
    cluster.write(put("bad.gz", 5));
    cluster.write(put("later", 1));
    rig.pollUnchecked(100, mirror);
    assertThat(rig.step())
        .containsEntry("usage_by_extension", 1L)
        .containsEntry("usage_periods", cluster.head());
    assertThat(rig.query(ofBadKey)).isEmpty();

    isBroken.set(false);
    rig.settle(mirror);
    assertThat(rig.query(ofBadKey)).containsExactly("1|5");
  }

  @Test
  void aViewThatFailsInItsBuildPublishesNothingAndHoldsNoOtherBack() throws Exception {
    cluster.write(put("a", 1), put("bad", 1));
    Table table = new UsageByExtension().table();
    MirrorProcess failing = rig.start(List.of(new Faulty(table, rows -> rows.emit("logs"))));
    MirrorProcess healthy = rig.start();
    rig.traffic(20, failing, healthy);

    assertThat(rig.step()).hasSize(Rig.VIEWS.size()).doesNotContainKey(table.name());
    assertThat(failing.failures.getFirst()).hasMessageContaining("emitted 1 columns, not 3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void aMirrorsWrongClockDoesNotShowInItsStatus(int hours) throws Exception {
    MirrorProcess mirror = rig.start();
    mirror.clockError = Duration.ofHours(hours);
    rig.settle(mirror);
    long committedAtMs =
        Long.parseLong(rig.query("SELECT min(committed_at_ms) FROM view_progress").getFirst());
    assertThat(Duration.ofMillis(System.currentTimeMillis() - committedAtMs).abs())
        .isLessThan(Duration.ofMinutes(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {-60_000, 3_600_000})
  void aViewWhoseLastCommitIsOldOrInTheFutureIsStalledWithAnUnknownLag(int shiftMs)
      throws Exception {
    rig.startBuilt().close();
    Engine.execute(
        rig.url,
        "UPDATE ledgerview_generations SET committed_at_ms = committed_at_ms + " + shiftMs);
    ViewStatus status = rig.status("bucket_usage");
    assertThat(status.state()).isEqualTo("stalled");
    assertThat(status.lagEntries()).isNull();
    assertThat(status.behind(cluster.head() + 5).lagEntries()).isEqualTo(5);
  }

  private record Faulty(Table table, Consumer<Rows> misbehave) implements View {
    @Override
    public void map(StoredObject object, Rows rows) {
      if (object.key().startsWith("bad")) {
        misbehave.accept(rows);
      }
    }
  }

  /** The cluster answers at once, but each reply waits in the list until the test runs it. */
  private Source holding(List<Runnable> replies) {
    return new Source() {
      @Override
      public String clusterId() {
        return cluster.clusterId();
      }

      @Override
      public CompletableFuture<Reply> send(Request request) {
        Reply reply = cluster.send(request).join();
        CompletableFuture<Reply> held = new CompletableFuture<>();
        replies.add(() -> held.complete(reply));
        return held;
      }
    };
  }
}
