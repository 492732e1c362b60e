package quarry.meta.bench;

import java.io.IOException;
import java.sql.SQLException;
import java.util.function.Consumer;
import quarry.meta.bench.report.Report;
import quarry.meta.bench.report.Result;

/** Finds the highest read rate at which every p99 limit holds. */
final class RateSearch {
  private static final double STEP = 1.5;

  /** Runs differ by more than this, so a finer answer would mean nothing. */
  private static final double PRECISION = 1.12;

  private static final int MAX_TRIALS = 12;

  /** One run at a read rate. */
  interface Trial {
    Result run(int rate) throws IOException, SQLException, InterruptedException;
  }

  private RateSearch() {}

  /** Returns the best run that passed, else the last. A wrong answer ends the search at once. */
  static Result highest(int firstRate, Trial trial, Consumer<String> progress)
      throws IOException, SQLException, InterruptedException {
    Result best = null;
    int passed = 0;
    int failed = 0;
    int rate = firstRate;
    for (int trials = 1; ; trials++) {
      Result result = trial.run(rate);
      progress.accept("%,d reads/s: %s".formatted(rate, new Report(result).verdict()));
      if (result.allWrong() > 0) {
        return result;
      } else if (result.withinLimits()) {
        best = result;
        passed = rate;
      } else {
        failed = rate;
      }
      if (trials == MAX_TRIALS || (failed > 0 && failed <= passed * PRECISION)) {
        return best != null ? best : result;
      }
      rate = next(passed, failed);
    }
  }

  /** Zero stands for no such run yet. */
  private static int next(int passed, int failed) {
    if (failed == 0) {
      return (int) Math.ceil(passed * STEP);
    }
    return (int) Math.ceil(passed == 0 ? failed / STEP : Math.sqrt((double) passed * failed));
  }
}
