package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.billing.PeriodUsage;

/**
 * Kills the mirror at every step of every write transaction of a view's whole life. Each run of the
 * mirror lives one step longer than the last, until one dies just after its commit. Then the count
 * starts again. So no transaction commits without deaths before each of its statements, before its
 * commit and after it, and no two views are ever updated by one process.
 */
@SuppressWarnings("NullAway.Init") // The test sets the process.
@Tag("slow")
class KillTest extends OnEachEngine {
  private static final String STATES =
      """
      SELECT view_name, state, CASE WHEN scanned_objects > 0 THEN 'mid-scan' ELSE '' END
      FROM ledgerview_generations
      """;

  private static final String STAGED =
      """
      SELECT CASE closed WHEN 1 THEN 'closed' WHEN 0 THEN 'staged' ELSE 'half staged' END
      FROM ledgerview_period_rows LEFT JOIN ledgerview_periods USING (period)
      """;

  /** Not an Exception, so that the mirror cannot react to it. */
  private static final class Killed extends Error {
    private static final long serialVersionUID = 1;
  }

  private final Set<String> deaths = new TreeSet<>();
  private final Set<String> statesAtDeath = new TreeSet<>();
  private MirrorProcess process;
  private int lifespan;
  private int age;
  private int turn;

  @Test
  void everyViewStaysExactThroughBuildingFollowingAndRebuilding() throws Exception {
    cluster.writeRandom(12);
    restart();
    for (int i = 0; i < 6; i++) {
      cluster.writeRandom(1);
      stepUntilCommit();
    }
    rig.until(this::stepUntilCommit);
    cluster.writeRandom(5);
    rig.until(this::stepUntilCommit);
    cluster.writeRandom(5);
    cluster.compact();
    rig.until(this::stepUntilCommit);

    assertThat(deaths).containsExactly("commit", "committed", "executeBatch", "executeUpdate");
    for (String view : List.of("bucket_usage", "prefix_usage", "size_histogram", "objects")) {
      assertThat(statesAtDeath)
          .contains(view + "|building|", view + "|published|", view + "|retired|");
    }
    assertThat(statesAtDeath)
        .contains("objects|building|mid-scan", "prefix_usage|building|mid-scan");
    assertThat(rig.query("SELECT DISTINCT generation FROM view_progress")).containsExactly("2");
  }

  /** Each life is one step longer than the last, until one has moved the meter's index. */
  @Test
  void periodsStayExactThroughADeathAtEveryStepOfClosingThem() throws Exception {
    cluster.entryGapMs = 300;
    cluster.writeRandom(12);
    for (long index = 0, life = 0; index < cluster.head(); life++) {
      long[] stepsLeft = {life};
      process = rig.start(List.of()).withMeter(new PeriodLength(1000), null);
      process.hook =
          (step, _) -> {
            if (stepsLeft[0]-- == 0) {
              deaths.add(step);
              throw new Killed();
            }
          };
      assertThatThrownBy(() -> rig.pollUnchecked(1000, process)).isInstanceOf(Killed.class);
      assertThat(process.failures).isEmpty();
      process.close();
      statesAtDeath.addAll(rig.query(STAGED));
      long reached = rig.step().getOrDefault(PeriodUsage.VIEW, 0L);
      life = reached > index ? -1 : life;
      index = reached;
    }

    assertThat(deaths).contains("commit", "committed", "executeBatch", "executeUpdate");
    assertThat(statesAtDeath).containsExactly("closed", "half staged", "staged");
    assertThat(rig.query("SELECT complete FROM billing_periods")).containsExactly("1", "1", "1");
  }

  private Map<String, Long> stepUntilCommit() throws SQLException {
    while (true) {
      try {
        rig.step(process);
      } catch (Killed _) {
        assertThat(process.failures).isEmpty();
        process.close();
        statesAtDeath.addAll(rig.query(STATES));
        Map<String, Long> indexes = rig.step();
        restart();
        if (lifespan == 0) {
          return indexes;
        }
      }
    }
  }

  /** Runs one view, so that the next life repeats the transaction that the last one died in. */
  private void restart() {
    if (lifespan == 0) {
      turn++;
    }
    age = 0;
    process = rig.start(List.of(Rig.VIEWS.get(turn % Rig.VIEWS.size())));
    process.hook =
        (step, _) -> {
          boolean writing = age > 0 || step.startsWith("execute");
          if (writing && (age++ == lifespan || step.equals("committed"))) {
            lifespan = step.equals("committed") ? 0 : lifespan + 1;
            deaths.add(step);
            throw new Killed();
          }
        };
  }
}
