package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.jdbc.Dialect;

/** What a mirror makes of its database's own faults and settings. */
class DatabaseFaultsTest extends OnEachEngine {
  @Test
  void oneFailedReadWithdrawsNoView() throws Exception {
    assumeTrue(engine == Engine.SQLITE);
    MirrorProcess mirror = rig.startBuilt();
    int builds = mirror.builds;
    AtomicBoolean hasFailed = new AtomicBoolean();
    mirror.hook =
        (step, _) -> {
          if (step.equals("executeBatch") && !hasFailed.getAndSet(true)) {
            throw new SQLiteException("malformed", SQLiteErrorCode.SQLITE_CORRUPT);
          }
        };

    rig.traffic(10, mirror);
    rig.settle(mirror);

    assertThat(hasFailed).isTrue();
    assertThat(mirror.builds).isEqualTo(builds);
  }

  @Test
  void noPeriodIsClosedInADatabaseThatDoesNotSync() {
    Dialect real = rig.dialect();
    Dialect unsynced =
        (Dialect)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Dialect.class},
                (_, method, arguments) ->
                    method.getName().equals("whyNotDurable")
                        ? "fsync is off"
                        : method.invoke(real, arguments));

    try (Database database = new Database(unsynced)) {
      assertThatThrownBy(() -> database.periods().progress(cluster.clusterId()))
          .isInstanceOf(WrongDatabaseException.class)
          .hasMessageContaining("fsync is off");
    }
  }

  @Test
  void whoeverCouldReadThePeriodsCanReadTheTablesThatAMigrationAdds() throws Exception {
    assumeTrue(engine == Engine.POSTGRES);
    rig.stopCheckingPeriods();
    Engine.execute(
        rig.url,
        "GRANT SELECT ON ledgerview_period_rows TO PUBLIC",
        "DROP TABLE ledgerview_period_owners CASCADE",
        "UPDATE ledgerview_meta SET format = 3");

    try (Database database = new Database(rig.dialect())) {
      database.periods().progress(cluster.clusterId());
    }

    assertThat(
            rig.query(
                "SELECT 1 WHERE has_table_privilege('public', 'ledgerview_period_owners',"
                    + " 'SELECT')"))
        .isEqualTo(List.of("1"));
  }

  @Test
  void aMigrationKeepsAUsersViewWhoseNameItNeeds() throws Exception {
    rig.stopCheckingPeriods();
    Engine.execute(
        rig.url,
        "DROP VIEW owner_usage_periods",
        "CREATE VIEW owner_usage_periods AS SELECT 7 AS mine",
        "UPDATE ledgerview_meta SET format = 3");

    try (Database database = new Database(rig.dialect())) {
      assertThatThrownBy(() -> database.periods().progress(cluster.clusterId()))
          .hasMessageContainingAll("owner_usage_periods", "Rename");
    }

    assertThat(rig.query("SELECT mine, format FROM owner_usage_periods, ledgerview_meta"))
        .containsExactly("7|3");
  }
}
