package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import example.UsageByExtension;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.audit.ViewExportFormat;
import quarry.meta.ledgerview.host.Adoption;
import quarry.meta.ledgerview.mirror.PageSpool;
import quarry.meta.ledgerview.mirror.SharedChanges;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.view.View;

/** Voters that are created or restored again under the same cluster id. */
class HistoryTest extends OnEachEngine {
  @ParameterizedTest
  @CsvSource({
    // Told by the id, even where the log has moved past the views.
    "7, 8, 90, true",
    "7, 8, 10, false",
    // Told by the hash, where the views were made at format level 1.
    "0, 0, 90, false",
    "0, 8, 90, false",
    // Told by the length of the log.
    "0, 0, 10, false"
  })
  void mirrorsAndExportsRefuseAnotherHistory(long first, long second, int entries, boolean compact)
      throws Exception {
    cluster.historyId = first;
    MirrorProcess built = rig.startBuilt();
    rig.traffic(5, built);
    rig.settle(built);
    Map<String, Long> before = rig.step();
    FakeCluster other = another(second, entries);
    if (compact) {
      other.compact();
    }

    for (View view : Rig.VIEWS) {
      assertRefused(other, view);
    }
    assertThatThrownBy(() -> rig.export(other, ViewExportFormat.CSV, folder.resolve("cut")))
        .isInstanceOf(WrongDatabaseException.class);
    assertThat(rig.step()).isEqualTo(before);
    rig.traffic(5, built);
    rig.settle(built);
  }

  @ParameterizedTest
  @CsvSource({"7, 8", "7, 7", "0, 0"})
  void aLogThatIsShorterThanTheViewsIsAdopted(long first, long second) throws Exception {
    cluster.historyId = first;
    MirrorProcess mirror = rig.startBuilt();
    rig.traffic(5, mirror);
    rig.settle(mirror);
    rig.stopConcurrentReader();
    SourceReader shorter = new SourceReader(another(second, 10));

    try (Database database = new Database(rig.dialect())) {
      assertThat(Adoption.adopt(database, cluster.clusterId(), shorter)).isTrue();
      assertThat(Adoption.adopt(database, cluster.clusterId(), shorter)).isFalse();
    }
  }

  @Test
  void anExportRefusesAnotherHistoryThatIsExactlyAsLong() throws Exception {
    MirrorProcess mirror = rig.startBuilt();
    rig.traffic(5, mirror);
    rig.settle(mirror);
    FakeCluster other = another(0, (int) cluster.head());
    assertThatThrownBy(() -> rig.export(other, ViewExportFormat.CSV, folder.resolve("cut")))
        .hasMessageContaining("another history");
  }

  @Test
  void neitherANewViewNorAnUnfinishedBuildTakesUpAnotherHistory() throws Exception {
    cluster.historyId = 7;
    cluster.writeRandom(60);
    rig.traffic(3, rig.start(List.of(Rig.VIEWS.get(1))));
    assertThat(rig.step()).isEmpty();

    assertRefused(another(8, 90), Rig.VIEWS.get(1));
    assertRefused(another(8, 90), new UsageByExtension());
  }

  @Test
  void everyCommitOfABacklogStopsWhereTheHashIsKnown() throws Exception {
    MirrorProcess mirror = rig.startBuilt();
    rig.traffic(3, mirror);
    rig.settle(mirror);
    cluster.writeRandom(80);
    rig.until(
        () -> {
          assertThat(rig.query("SELECT view_name FROM ledgerview_generations WHERE log_hash = 0"))
              .isEmpty();
          return rig.step(mirror);
        });
  }

  private FakeCluster another(long historyId, int entries) {
    FakeCluster other = new FakeCluster(cluster.clusterId(), new Random(2));
    other.historyId = historyId;
    other.writeRandom(entries);
    return other;
  }

  private void assertRefused(FakeCluster other, View view) {
    try (MirrorProcess mirror =
        new MirrorProcess(
            rig.url,
            new SharedChanges(other, new PageSpool(MirrorProcess.SCRATCH, PageSpool.MAX_BYTES)),
            List.of(view))) {
      assertThatThrownBy(() -> rig.pollUnchecked(5, mirror))
          .isInstanceOf(WrongDatabaseException.class)
          .hasMessageContainingAll(view.table().name(), "another history");
    }
  }
}
