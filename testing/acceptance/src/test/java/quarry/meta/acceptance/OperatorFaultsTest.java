package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A run of {@code faults run --operators}. A failure leaves its logs and history behind. */
@Tag("slow")
class OperatorFaultsTest {
  private static final String RUN =
      "faults run --operators --voters 3 --listeners 2 --rate 1000 --seed 1 --seconds 120 --only "
          + "kill-leader,pause-leader,kill-listeners,isolate-some,lost-replies,held-writes,"
          + "kill-ledgerview,kill-archiver,power-cut";

  @Test
  void restoresImportsBillsAndBucketsAreRightUnderFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    Cli.Run run = new Cli(dir).run(Stream.of(RUN.split(" ")).toArray());

    assertThat(run.code()).as(run.out() + run.err()).isZero();
    for (String checker : new String[] {"restores", "imports", "bills", "buckets"}) {
      assertThat(run.out()).containsPattern("\n" + checker + " +[1-9][0-9,]* checks  held");
    }
  }
}
