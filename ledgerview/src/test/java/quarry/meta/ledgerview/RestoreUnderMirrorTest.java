package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.billing.PeriodLength;

/** The states that a database passes through while a dump is loaded into it. */
class RestoreUnderMirrorTest extends OnEachEngine {
  private static final PeriodLength TEN = new PeriodLength(10_000);

  @ParameterizedTest
  @ValueSource(strings = {"ledgerview_meta", "ledgerview_periods", "ledgerview_rows_objects"})
  void nothingIsWrittenUntilEveryTableHasItsKey(String table) throws Exception {
    assumeTrue(engine == Engine.POSTGRES, "SQLite makes a table with its key");
    settled().close();
    Engine.execute(rig.url, "ALTER TABLE %1$s DROP CONSTRAINT %1$s_pkey".formatted(table));
    MirrorProcess mirror = start();
    at(35, Op.delete("a"));
    rig.pollUnchecked(60, mirror);

    assertThat(rig.step().values()).containsOnly(cluster.head() - 1);
    assertThat(mirror.failures.getLast()).hasMessageContainingAll("being restored", table);
  }

  @Test
  void anEmptyTableOfMetadataIsWaitedForAndAUsersOwnCopyIsNot() throws Exception {
    MirrorProcess mirror = settled();
    Engine.execute(
        rig.url,
        "CREATE TABLE ledgerview_meta_copy AS SELECT * FROM ledgerview_meta",
        "DELETE FROM ledgerview_meta");
    rig.pollUnchecked(60, mirror);
    assertThat(mirror.failures.getLast()).hasMessageContaining("being restored");

    Engine.execute(rig.url, "INSERT INTO ledgerview_meta SELECT * FROM ledgerview_meta_copy");
    at(35, Op.delete("a"));
    rig.settle(mirror);
  }

  @Test
  void aMirrorMakesNoTablesWhereItsOwnHaveBeenDropped() throws Exception {
    assumeTrue(engine == Engine.POSTGRES, "an SQLite file is replaced as a whole");
    MirrorProcess mirror = settled();
    rig.stopConcurrentReader();
    String schema = rig.query("SELECT current_schema()").getFirst();
    Engine.execute(rig.url, "DROP SCHEMA " + schema + " CASCADE", "CREATE SCHEMA " + schema);
    rig.pollUnchecked(60, mirror);

    assertThat(rig.query(rig.dialect().tablesQuery())).isEmpty();
    assertThat(mirror.failures.getLast()).hasMessageContaining("has lost its tables");
  }

  @Test
  void periodsThatAreNotLoadedYetKeepTheirRowsAndTheirNumbers() throws Exception {
    settled().close();
    rig.stopCheckingPeriods();
    Engine.execute(
        rig.url,
        "CREATE TABLE unloaded AS SELECT * FROM ledgerview_periods",
        "DELETE FROM ledgerview_periods");
    at(35);
    rig.settlePeriods(start());
    Engine.execute(rig.url, "INSERT INTO ledgerview_periods SELECT * FROM unloaded");

    assertThat(rig.query("SELECT period, byte_ms FROM usage_periods"))
        .isEqualTo(List.of("1|10000", "2|10000", "3|10000"));
  }

  private MirrorProcess settled() throws Exception {
    at(0, Op.put("a", 1));
    at(25);
    MirrorProcess mirror = start();
    rig.settle(mirror);
    rig.settlePeriods(mirror);
    return mirror;
  }

  private MirrorProcess start() {
    return rig.start().withMeter(TEN, null);
  }

  private void at(int second, Op... ops) {
    cluster.clockMs = FakeCluster.START_MS + second * 1000L;
    cluster.write(ops);
  }
}
