package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.NamedCluster.VOTERS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.archive.Archive;
import quarry.meta.launcher.Commands;

/** Wrong clocks among real voters, mirrors and archivers. Needs libfaketime. */
@Tag("slow")
class ClockStepTest {
  private static final String[] IPS = {"127.0.0.11", "127.0.0.12", "127.0.0.13"};

  @TempDir Path dir;

  @Test
  void noBillOrMomentIsGivenAsExactUntilTheTimeIsConfirmed() throws Exception {
    Path offset = Files.writeString(dir.resolve("offset"), "+0h");
    Path archive = dir.resolve("archive");
    try (NamedCluster cluster = new NamedCluster(dir, IPS)) {
      for (int i = 0; i < IPS.length; i++) {
        cluster.start(VOTERS.get(i), IPS[i], NamedCluster.withClockOffsetIn(offset));
      }
      cluster.awaitReady(IPS);
      String seeds = "--seeds=" + cluster.at(IPS[0]);
      String admin = "--credentials=" + cluster.folder("admin");
      Cli.PLAIN.ok("mb", "logs", seeds, admin);
      cluster.spawn(
          "mirror",
          Commands.small("ledgerview", "run", database(), "--billing-period=5m", seeds, admin));
      cluster.spawn("archiver", Commands.small("archive", archive.toString(), seeds, admin));
      eventually(() -> assertThat(Archive.open(archive).bases()).isNotEmpty());

      Files.move(
          Files.writeString(dir.resolve("next"), "+1h"), offset, StandardCopyOption.ATOMIC_MOVE);

      Instant skipped = Instant.now().plusSeconds(1800);
      Object[] export = {
        "export", dir.resolve("out.jsonl"), "--archive", archive, "--time", skipped
      };
      eventually(() -> assertThat(bill().err()).contains("cannot be billed", "provisional"));
      eventually(() -> assertThat(Cli.PLAIN.run(export).err()).contains("stepped forward"));
      eventually(
          () ->
              assertThat(Cli.PLAIN.run("status", seeds, admin).out())
                  .contains("provisional", "reset-time")
                  .doesNotContain("disagree"));

      assertThat(Cli.PLAIN.ok("reset-time", seeds, admin).out()).contains("Confirmed");

      // The operator was wrong, which the mirror's and the archiver's clocks still show.
      eventually(
          () ->
              assertThat(bill().err())
                  .contains("cannot be billed", "in the future", "the mirror's clock")
                  .doesNotContain("time has jumped", "closed early"));
      eventually(() -> assertThat(Cli.PLAIN.run(export).err()).contains("the archiver's clock"));
      assertThat(confirmClocks().out()).contains("stay provisional");
    }
  }

  /** The voters see the same whether it is their clocks that are wrong or the mirror's. */
  @ParameterizedTest
  @ValueSource(strings = {"+1m", "-1m"})
  void anErrorThatNoVoterSeesLeavesNoPeriodExactUntilAnOperatorVouches(String error)
      throws Exception {
    Path offset = Files.writeString(dir.resolve("offset"), error);
    try (NamedCluster cluster = new NamedCluster(dir, IPS)) {
      for (int i = 0; i < IPS.length; i++) {
        cluster.start(VOTERS.get(i), IPS[i]);
      }
      cluster.awaitReady(IPS);
      List<String> mirror = new ArrayList<>(List.of(NamedCluster.withClockOffsetIn(offset)));
      mirror.addAll(
          Commands.small(
              "ledgerview",
              "run",
              database(),
              "--billing-period=1s",
              "--seeds=" + cluster.at(IPS[0]),
              "--credentials=" + cluster.folder("admin")));
      cluster.spawn("mirror", mirror);
      eventually(() -> assertThat(cluster.log("mirror")).contains("this machine's clock shows"));
      eventually(() -> assertThat(completeColumn()).isNotEmpty());
      assertThat(completeColumn()).containsOnly(0);

      Files.move(
          Files.writeString(dir.resolve("next"), "+0m"), offset, StandardCopyOption.ATOMIC_MOVE);
      eventually(() -> assertThat(completeColumn()).contains(1));
      assertThat(completeColumn()).startsWith(0);

      assertThat(confirmClocks().out()).contains("No time since");
      eventually(() -> assertThat(completeColumn()).containsOnly(1));
    }
  }

  private Cli.Run confirmClocks() {
    return Cli.PLAIN.run("ledgerview", "confirm-clocks", database(), "--since", Instant.EPOCH);
  }

  private List<Integer> completeColumn() throws SQLException {
    List<Integer> cells = new ArrayList<>();
    try (Connection views = DriverManager.getConnection("jdbc:sqlite:" + dir.resolve("views.db"));
        Statement query = views.createStatement();
        ResultSet rows =
            query.executeQuery("SELECT complete FROM billing_periods ORDER BY period")) {
      while (rows.next()) {
        cells.add(rows.getInt(1));
      }
    }
    return cells;
  }

  private Cli.Run bill() {
    YearMonth month = YearMonth.from(Instant.now().plusSeconds(1800).atZone(ZoneOffset.UTC));
    return Cli.PLAIN.run("ledgerview", "bill", database(), "--month", month, "--allow-open");
  }

  private String database() {
    return "--database=" + dir.resolve("views.db");
  }

  private static void eventually(ThrowingRunnable check) {
    await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(check);
  }
}
