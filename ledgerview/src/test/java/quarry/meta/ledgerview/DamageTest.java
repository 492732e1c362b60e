package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.meta.ledgerview.FakeCluster.Op.delete;
import static quarry.meta.ledgerview.FakeCluster.Op.put;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.ledgerview.audit.Verifier;
import quarry.meta.ledgerview.audit.ViewExportFormat;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.ChecksumAudit;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.Database;

/** Rows that no mirror wrote, and databases that release 0.1.0 did. */
@Tag("slow")
class DamageTest extends OnEachEngine {
  private static final String USAGE = "UPDATE ledgerview_rows_bucket_usage SET ";

  @BeforeEach
  void build() throws Exception {
    cluster.write(put("a/1", 10), put("b/2", 20));
    try (MirrorProcess mirror = rig.start()) {
      rig.settle(mirror);
    }
    rig.stopConcurrentReader();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        USAGE + "bytes = bytes + 1",
        USAGE + "bucket = 'other'",
        USAGE + "bytes = objects, objects = bytes",
        "DELETE FROM ledgerview_rows_prefix_usage WHERE prefix = 'b/'",
        "UPDATE ledgerview_generations SET applied_index = 2, log_hash = 0"
            + " WHERE view_name = 'bucket_usage'"
      })
  void anExportRefusesWrongTotalsAndTheMirrorRebuildsThem(String edit) throws Exception {
    cluster.write(put("c", 5));
    Engine.execute(rig.url, edit);
    assertThatThrownBy(this::export).hasMessageContaining("checksum");
    assertThat(folder.resolve("cut")).isEmptyDirectory();

    String view = edit.contains("prefix") ? "prefix_usage" : "bucket_usage";
    audit();
    assertThat(rig.status(view).state()).isEqualTo("damaged");
    assertThat(rig.query("SELECT view_name FROM ledgerview_generations WHERE damaged = 1"))
        .containsExactly(view);
    assertRepairs();
    assertThat(rig.status(view).state()).isNotEqualTo("damaged");
  }

  @Test
  void verifyFindsWrongBytesWhoseObjectsHaveSinceBeenDeleted() throws Exception {
    Engine.execute(rig.url, USAGE + "bytes = bytes + 1");
    cluster.write(delete("a/1"), delete("b/2"));
    List<Verifier.Difference> found = new ArrayList<>();

    assertThat(rig.verify(found::add, folder).passed()).isFalse();
    assertThat(found)
        .extracting(Verifier.Difference::stored)
        .containsExactly(new ViewRow(List.of("logs", "STANDARD"), List.of(0L, 1L)));
  }

  @Test
  void aViewThatLostItsEntryIsMissedAndItsRowsAreNotCountedTwice() throws Exception {
    Engine.execute(rig.url, "DELETE FROM ledgerview_generations WHERE view_name = 'bucket_usage'");
    assertThat(rig.status("bucket_usage").state()).isEqualTo("unbuilt");
    assertThatThrownBy(this::export).hasMessageContaining("bucket_usage has not been built");
    assertRepairs();
  }

  @ParameterizedTest
  @ValueSource(strings = {"objects = 0", "objects = -1", "bytes = -1", "bytes = 0.5"})
  void impossibleTotalsAreRefusedEvenWithoutAChecksum(String edit) throws Exception {
    makeFormatOne();
    Engine.execute(rig.url, USAGE + edit);
    assertThatThrownBy(this::export).hasMessageContaining("impossible row");
  }

  @Test
  void formatOneIsReadAsItIsAndStaysReadableWhileItIsRebuilt() throws Exception {
    makeFormatOne();
    cluster.write(put("c", 5));
    assertThat(rig.verify(_ -> {}, folder).passed()).isTrue();

    MirrorProcess mirror = rig.start();
    rig.settle(mirror);
    assertThat(mirror.builds).isEqualTo(Rig.VIEWS.size());
    assertThat(mirror.failures).isEmpty();
    assertThat(rig.verify(_ -> {}, folder).passed()).isTrue();
    assertThat(rig.query("SELECT format FROM ledgerview_meta")).containsExactly("6");

    cluster.historyId = 7;
    rig.traffic(3, mirror);
    rig.settle(mirror);
    Engine.execute(rig.url, USAGE + "objects = objects + 1");
    assertThatThrownBy(this::export).hasMessageContaining("checksum");
  }

  @Test
  void whatAMirrorOfFormatOneCommitsMeanwhileIsLeftToItAndRebuiltOnceItStops() throws Exception {
    cluster.write(put("c", 5));
    String commit =
        "UPDATE ledgerview_generations SET applied_index = 2, committed_at_ms = %s WHERE view_name"
            + " = 'bucket_usage'";
    Engine.execute(rig.url, USAGE + "objects = 3, bytes = 35", commit.formatted("1"));
    assertThat(rig.verify(_ -> {}, folder).passed()).isTrue();
    cluster.write(put("d", 5));
    MirrorProcess mirror = rig.start(List.of(Rig.VIEWS.getFirst()));
    Engine.execute(rig.url, commit.formatted("(" + rig.dialect().nowQuery() + ")"));
    assertThat(rig.step(mirror)).containsEntry("bucket_usage", 2L);
    assertThat(mirror.builds).isZero();

    Engine.execute(rig.url, commit.formatted("1"));
    assertRepairs();
  }

  @Test
  void wrongTotalsOfFormatOneAreNeitherExportedNorMovedOnNorBilled() throws Exception {
    makeFormatOne();
    Engine.execute(rig.url, USAGE + "bytes = 1000");
    cluster.write(put("c", 5));
    assertThatThrownBy(this::export).hasMessageContaining("earlier release");

    MirrorProcess mirror = rig.start().withMeter(new PeriodLength(10_000), null);
    for (int step = 0; step < 60; step++) {
      rig.pollUnchecked(1, mirror);
      assertThat(
              rig.query(
                  "SELECT applied_index, bytes FROM bucket_usage, view_progress WHERE view_name ="
                      + " 'bucket_usage'"))
          .singleElement()
          .isIn("1|1000", "2|35");
    }
    for (int second : new int[] {4, 20}) {
      cluster.clockMs = FakeCluster.START_MS + second * 1000L;
      cluster.write();
    }
    rig.settlePeriods(mirror);
    assertThat(rig.query("SELECT byte_ms FROM usage_periods WHERE complete = 1"))
        .containsExactly("350000");
  }

  @Test
  void anInventoryOfFormatTwoIsRebuiltToGetItsChecksum() throws Exception {
    cluster.write(put("c", 5));
    try (MirrorProcess mirror = rig.start()) {
      rig.settle(mirror);
    }
    Engine.execute(
        Engine.inventoryOf(rig.url),
        "UPDATE ledgerview_generations SET checksum = NULL, committed_at_ms = 1, sealed_at_ms = 1"
            + " WHERE view_name = 'objects'");
    export();
    Engine.execute(Engine.inventoryOf(rig.url), "DELETE FROM ledgerview_rows_objects");
    assertRepairs();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        USAGE + "bytes = bytes + 1",
        "UPDATE ledgerview_rows_objects SET etag = 'other' WHERE size = 10",
        "UPDATE ledgerview_rows_objects SET size = 30 - size",
        "DELETE FROM ledgerview_rows_objects WHERE size = 10"
      })
  void aMirrorThatStartsWithdrawsWrongRowsBeforeItWouldMoveThemOn(String edit) throws Exception {
    String view = edit.startsWith(USAGE) ? "bucket_usage" : "objects";
    Engine.execute(edit.startsWith(USAGE) ? rig.url : Engine.inventoryOf(rig.url), edit);
    cluster.write(put("c", 5));
    assertThatThrownBy(this::export).hasMessageContaining("checksum");

    MirrorProcess mirror = rig.start();
    List<String> indexes = List.of("1");
    for (int step = 0; step < 10 && indexes.contains("1"); step++) {
      rig.pollUnchecked(1, mirror);
      indexes =
          rig.query("SELECT applied_index FROM view_progress WHERE view_name = '" + view + "'");
    }
    assertThat(indexes).isEmpty();
    assertThat(rig.query("SELECT * FROM " + view)).isEmpty();
    assertThat(rig.status(view).state()).isEqualTo("damaged");
    assertRepairs();
  }

  @Test
  void aViewThatGoesBackUnderItsMirrorIsCheckedAgain() throws Exception {
    String inventory = Engine.inventoryOf(rig.url);
    Engine.execute(
        inventory,
        "CREATE TABLE old AS SELECT * FROM ledgerview_generations WHERE view_name = 'objects'");
    MirrorProcess mirror = rig.start();
    cluster.write(delete("a/1"));
    rig.settle(mirror);
    Engine.execute(
        inventory,
        "DELETE FROM ledgerview_generations WHERE view_name = 'objects'",
        "DELETE FROM ledgerview_rows_objects",
        "INSERT INTO ledgerview_generations SELECT * FROM old");

    rig.pollUnchecked(60, mirror);
    rig.settle(mirror);
    assertThat(rig.query("SELECT key FROM objects")).containsExactly("b/2");
  }

  /** The dump is newer than anything that the standby has checked, so no index goes back for it. */
  @Test
  void aRestoreToTheIndexOfAMirrorsLastCommitIsNoticedBeforeItsNext() throws Exception {
    MirrorProcess mirror = rig.start();
    cluster.write(put("c", 5));
    rig.settle(mirror);
    // The restore has brought back the catalog, and has yet to bring the rows.
    Engine.execute(Engine.inventoryOf(rig.url), "DELETE FROM ledgerview_rows_objects");
    cluster.write(put("d", 5));

    rig.pollUnchecked(200, mirror);

    assertThat(rig.query("SELECT key FROM objects")).isNotEqualTo(List.of("d"));
  }

  /** PostgreSQL dumps rows in any order, so the last key may be back before the others. */
  @Test
  void soIsOneThatHasBroughtBackOnlySomeRows() throws Exception {
    MirrorProcess mirror = rig.start();
    cluster.write(put("c", 5));
    rig.settle(mirror);
    Engine.execute(
        Engine.inventoryOf(rig.url),
        "CREATE TABLE dumped AS SELECT * FROM ledgerview_generations",
        "DELETE FROM ledgerview_generations",
        "INSERT INTO ledgerview_generations SELECT * FROM dumped",
        "DELETE FROM ledgerview_rows_objects WHERE size = " + (engine == Engine.SQLITE ? 5 : 10));
    cluster.write(put("d", 5));

    rig.pollUnchecked(200, mirror);

    assertThat(rig.query("SELECT key FROM objects"))
        .containsExactlyInAnyOrder("a/1", "b/2", "c", "d");
  }

  @Test
  void aStandbyThatTakesOverAfterARestoreChecksTheRowsFirst() throws Exception {
    MirrorProcess standby = rig.start();
    cluster.write(put("c", 5));
    rig.settle(standby);
    try (MirrorProcess active = rig.start()) {
      cluster.write(delete("a/1"));
      rig.settle(active);
    }
    Engine.execute(Engine.inventoryOf(rig.url), "DELETE FROM ledgerview_rows_objects");
    Engine.execute(rig.url, "DELETE FROM ledgerview_rows_bucket_usage");
    cluster.write(put("d", 5));

    rig.pollUnchecked(200, standby);

    assertThat(rig.query("SELECT key FROM objects")).containsExactlyInAnyOrder("b/2", "c", "d");
    rig.settle(standby);
  }

  @Test
  void aTableThatIsDroppedIsNotTakenForEmpty() throws Exception {
    MirrorProcess mirror = rig.start();
    rig.traffic(3, mirror);
    rig.settle(mirror);
    Engine.execute(rig.url, "DROP VIEW bucket_usage", "DROP TABLE ledgerview_rows_bucket_usage");

    rig.pollUnchecked(60, mirror);
    rig.settle(mirror);
    assertThat(rig.verify(_ -> {}, folder).passed()).isTrue();
  }

  @Test
  void theAuditWithdrawsAnInventoryThatIsEditedUnderItsMirror() throws Exception {
    Engine.execute(Engine.inventoryOf(rig.url), "UPDATE ledgerview_rows_objects SET version = 9");
    audit();
    assertThat(rig.status("objects").state()).isEqualTo("damaged");
    assertRepairs();
  }

  @Test
  void inADatabaseOfFormatOneThePeriodInProgressIsIncompleteWithoutItsEntries() throws Exception {
    makeFormatOne();
    cluster.compact();
    MirrorProcess mirror = rig.start().withMeter(new PeriodLength(10_000), null);
    rig.settle(mirror);
    rig.settlePeriods(mirror);
    for (int second : new int[] {4, 20}) {
      cluster.clockMs = FakeCluster.START_MS + second * 1000L;
      cluster.write();
    }
    rig.settlePeriods(mirror);

    assertThat(rig.query("SELECT period, byte_ms, missing_ms, complete FROM usage_periods"))
        .containsExactly("1|180000|4000|0", "2|300000|0|1");
    assertThat(rig.query("SELECT format FROM ledgerview_meta")).containsExactly("6");
  }

  private void makeFormatOne() throws SQLException {
    List<String> statements =
        new ArrayList<>(
            rig.dialect()
                .replaceView(
                    "view_progress",
                    "SELECT view_name, applied_index, source_index, current_at_ms, committed_at_ms,"
                        + " generation, definition FROM ledgerview_generations"
                        + " WHERE state = 'published'"));
    statements.add("UPDATE ledgerview_meta SET format = 1");
    statements.add("UPDATE ledgerview_generations SET committed_at_ms = 1");
    statements.add("DROP VIEW IF EXISTS summable_usage_periods");
    statements.add("DROP VIEW owner_usage_periods");
    for (String view : List.of("usage_periods", "repeated_usage_periods", "billing_periods")) {
      statements.add("DROP VIEW " + view);
    }
    for (String table :
        List.of(
            "definitions",
            "meter",
            "meter_pages",
            "periods",
            "period_rows",
            "period_owners",
            "time_jumps",
            "time_resets",
            "time_doubts",
            "gaps",
            "former_logs",
            "adoptions")) {
      statements.add("DROP TABLE ledgerview_" + table);
    }
    for (String column :
        List.of("history_id", "log_hash", "checksum", "sealed_at_ms", "damaged", "problem")) {
      statements.add("ALTER TABLE ledgerview_generations DROP COLUMN " + column);
    }
    for (String url : new HashSet<>(List.of(rig.url, Engine.inventoryOf(rig.url)))) {
      Engine.execute(url, statements.toArray(String[]::new));
    }
  }

  private void audit() {
    try (Database database = new Database(rig.dialect())) {
      ChecksumAudit audit = new ChecksumAudit(database, Rig.VIEWS);
      Rig.VIEWS.forEach(view -> audit.check(view));
    }
  }

  private void assertRepairs() throws Exception {
    MirrorProcess mirror = rig.start();
    rig.pollUnchecked(60, mirror);
    rig.settle(mirror);
    assertThat(mirror.builds).isOne();
    assertThat(rig.verify(_ -> {}, folder).passed()).isTrue();
  }

  private void export() throws IOException {
    rig.export(cluster, ViewExportFormat.CSV, folder.resolve("cut"));
  }
}
