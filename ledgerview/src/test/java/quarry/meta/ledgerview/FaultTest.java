package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static quarry.meta.ledgerview.FakeCluster.Op.put;

import example.UsageByExtension;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quarry.meta.follow.History;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewStore;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;

/** Faults of the database, of the source, and of whoever runs the mirror. */
@Tag("slow")
class FaultTest extends OnEachEngine {
  @Test
  void aRequestToRebuildIsNotRefusedBecauseAMirrorHasJustCommitted() throws Exception {
    MirrorProcess mirror = rig.startBuilt();
    MirrorProcess command = rig.start(List.of());
    command.hook =
        (step, _) -> {
          if (step.equals("executeUpdate")) {
            command.hook = (_, _) -> {};
            rig.traffic(3, mirror);
          }
        };

    command.database.startBuild("bucket_usage", "");

    rig.settle(mirror);
    assertThat(rig.query("SELECT generation FROM view_progress")).contains("2");
  }

  @Test
  void resumesAfterTheDatabaseGoesAwayAndComesBack() throws Exception {
    MirrorProcess mirror = rig.startBuilt();
    long before = cluster.head();
    mirror.hook =
        (_, _) -> {
          throw new SQLException("connection refused");
        };
    rig.traffic(30, mirror);
    assertThat(rig.step().values()).containsOnly(before);

    mirror.hook = (_, _) -> {};
    rig.settle(mirror);
    assertThat(mirror.builds).isEqualTo(Rig.VIEWS.size());
  }

  @Test
  void commitsWithUnknownOutcomesAreNeitherLostNorRepeated() throws Exception {
    cluster.writeRandom(40);
    MirrorProcess mirror = rig.start();
    mirror.hook =
        (step, _) -> {
          if (step.startsWith("commit") && rig.random.nextInt(10) == 0) {
            throw new SQLException("connection lost at " + step);
          }
        };
    rig.traffic(120, mirror);
    rig.settle(mirror);
    assertThat(mirror.failures)
        .anyMatch(e -> e.toString().endsWith("commit"))
        .anyMatch(e -> e.toString().endsWith("committed"));
  }

  @Test
  void buildsAndFollowsWhileListenersDieLagAndInstallSnapshots() throws Exception {
    cluster.writeRandom(40);
    cluster.delayed = true;
    cluster.maxLag = 10;
    cluster.failures = 0.15;
    cluster.freshInstalls = 0.1;
    cluster.client = new RoutedReads();
    MirrorProcess mirror = rig.start();
    rig.traffic(100, mirror);
    rig.settle(mirror);
    assertThat(mirror.builds).isEqualTo(Rig.VIEWS.size());
    assertThat(mirror.failures).isEmpty();
    assertThat(cluster.linearizableReads).isZero();
  }

  @Test
  void behindCompactionTheOldRowsStayReadableUntilTheNewAreSwappedIn() throws Exception {
    MirrorProcess mirror = rig.startBuilt();
    cluster.writeRandom(30);
    cluster.compact();
    rig.traffic(40, mirror);
    rig.settle(mirror);
    assertThat(mirror.builds).isEqualTo(2 * Rig.VIEWS.size());
    assertThat(rig.query("SELECT DISTINCT generation FROM ledgerview_rows_objects"))
        .containsExactly("2");
  }

  @Test
  void aTransactionThatBeganBeforeASwapStillSeesTheOldRows() throws Exception {
    MirrorProcess mirror = rig.startBuilt();
    long before = cluster.head();
    try (SqlReader early = new SqlReader(rig.url, cluster)) {
      early.query("SELECT * FROM view_progress");
      cluster.writeRandom(30);
      cluster.compact();
      rig.settle(mirror);
      assertThat(early.check().values()).containsOnly(before);
    }
  }

  @Test
  void aBuildIsNeverSwappedInAtALowerIndex() throws Exception {
    rig.startBuilt().close();
    try (Database database = new Database(rig.dialect())) {
      ViewStore store = database.store(Rig.VIEWS.getFirst().table());
      store.startBuild("");
      Generation empty = Generation.empty(2, "");
      Generation early = new Generation(2, true, "", 0, History.UNKNOWN, null, empty.freshness());
      assertThat(store.commit(empty, early, List.of())).isFalse();
      assertThat(store.load(cluster.clusterId()).building()).isEqualTo(empty);
    }
    assertThat(rig.step()).containsEntry("bucket_usage", cluster.head());
  }

  @Test
  void aBuildResumesWhereItWasStopped() throws Exception {
    cluster.writeRandom(60);
    try (MirrorProcess first = rig.start()) {
      rig.traffic(3, first);
    }
    assertThat(rig.step()).isEmpty();
    assertThat(rig.query("SELECT * FROM objects")).isEmpty();
    cluster.writeRandom(30);
    rig.settle(rig.start());
    assertThat(cluster.scansFromStart).isEqualTo(Rig.VIEWS.size());
  }

  @Test
  void twoMirrorsShareADatabaseWhileEachInTurnIsPaused() throws Exception {
    cluster.writeRandom(40);
    cluster.delayed = true;
    MirrorProcess first = rig.start();
    MirrorProcess second = rig.start();
    for (int round = 0; round < 3; round++) {
      rig.traffic(12, first, second);
      rig.traffic(8, first);
      rig.requestRebuild(Rig.VIEWS.get(round));
      rig.traffic(8, second);
    }
    rig.settle(first, second);
    assertThat(first.fenced).isPositive();
    assertThat(second.fenced).isPositive();
    assertThat(first.failures).isEmpty();
    assertThat(second.failures).isEmpty();
  }

  @Test
  void aMirrorResumedBehindCompactionDoesNotRebuildWhatAnotherKeptCurrent() throws Exception {
    MirrorProcess paused = rig.startBuilt();
    MirrorProcess other = rig.start();
    rig.traffic(10, other);
    rig.settle(other);
    cluster.compact();
    rig.traffic(30, paused);
    rig.settle(paused);
    assertThat(rig.query("SELECT DISTINCT generation FROM view_progress")).containsExactly("1");
  }

  @Test
  void aMirrorPausedInsideATransactionLosesItsLocks() throws Exception {
    assumeTrue(engine == Engine.POSTGRES, "only a server can take locks from a paused process");
    MirrorProcess paused = rig.startBuilt();
    MirrorProcess other = rig.start();
    AtomicBoolean first = new AtomicBoolean(true);
    paused.hook =
        (step, _) -> {
          if (step.equals("executeBatch") && first.getAndSet(false)) {
            rig.traffic(5, other);
          }
        };
    rig.traffic(10, paused);
    rig.settle(paused, other);
    assertThat(paused.failures).hasSize(1);
    assertThat(other.failures).isEmpty();
  }

  @Test
  void goesOnFromADatabaseThatIsRestoredUnderIt() throws Exception {
    MirrorProcess mirror = rig.startBuilt();
    long backedUpAt = cluster.head();
    forEachTable("CREATE TABLE old_%1$s AS SELECT * FROM %1$s");
    rig.restored = true;

    for (boolean compacted : List.of(false, true)) {
      rig.traffic(15, mirror);
      rig.settle(mirror);
      if (compacted) {
        cluster.compact();
      }
      forEachTable("DELETE FROM %1$s; INSERT INTO %1$s SELECT * FROM old_%1$s");
      assertThat(rig.step().values()).containsOnly(backedUpAt);
      rig.traffic(5, mirror);
      rig.settle(mirror);
      assertThat(mirror.builds).isEqualTo((compacted ? 2 : 1) * Rig.VIEWS.size());
    }
  }

  @Test
  void refusesAnotherClusterEvenForANewView() throws Exception {
    rig.startBuilt().close();
    Map<String, Long> before = rig.step();
    FakeCluster other = new FakeCluster("cluster-b", rig.random);
    other.writeRandom(60);
    for (var view : List.of(Rig.VIEWS.getFirst(), Rig.VIEWS.getLast(), new UsageByExtension())) {
      try (MirrorProcess mirror = new MirrorProcess(rig.url, other, List.of(view))) {
        assertThatThrownBy(() -> rig.step(mirror))
            .isInstanceOf(WrongDatabaseException.class)
            .hasMessageContainingAll("cluster-a", "cluster-b");
      }
    }
    assertThat(rig.step()).isEqualTo(before);
  }

  @Test
  void theTotalsGoOnWhileTheInventoryIsInsideATransaction() throws Exception {
    MirrorProcess mirror = rig.startBuilt();
    MirrorProcess totals = rig.start(Rig.VIEWS.subList(0, 3));
    MirrorProcess inventory = rig.start(List.of(Rig.VIEWS.getLast()));
    mirror.close();
    Map<String, Long> meanwhile = new HashMap<>();
    inventory.hook =
        (step, _) -> {
          for (int i = 0; step.equals("executeBatch") && i < 20; i++) {
            meanwhile.putAll(rig.step(totals));
          }
        };
    long before = cluster.head();
    cluster.write(put("k", 1));
    while (meanwhile.isEmpty()) {
      rig.step(inventory);
    }
    assertThat(meanwhile)
        .containsEntry("bucket_usage", before + 1)
        .containsEntry("objects", before);
    assertThat(totals.failures).isEmpty();
  }

  @Test
  void refusesAnUnknownFormat() throws Exception {
    Engine.execute(rig.url, "UPDATE ledgerview_meta SET format = 7");
    assertThatThrownBy(() -> rig.step(rig.start()))
        .isInstanceOf(WrongDatabaseException.class)
        .hasMessageContaining("format");
  }

  private void forEachTable(String statements) throws SQLException {
    Map<String, List<String>> byUrl = new HashMap<>();
    for (View view : Rig.VIEWS) {
      boolean perObject = view.table().kind() == Table.Kind.PER_OBJECT;
      byUrl
          .computeIfAbsent(
              perObject ? Engine.inventoryOf(rig.url) : rig.url,
              _ -> new ArrayList<>(List.of(statements.formatted("ledgerview_generations"))))
          .add(statements.formatted("ledgerview_rows_" + view.table().name()));
    }
    for (var each : byUrl.entrySet()) {
      Engine.execute(each.getKey(), each.getValue().toArray(String[]::new));
    }
  }
}
