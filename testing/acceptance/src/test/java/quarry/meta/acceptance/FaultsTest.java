package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short run of {@code quarry-meta faults}. A failure leaves its logs and history behind. */
@Tag("slow")
class FaultsTest {
  private static final String RUN =
      "faults run --voters 3 --listeners 2 --rate 2000 --seed 1 --seconds 0 --faults 8 --only "
          + "pause-leader,isolate-some,one-way,lost-replies,kill-listeners,amnesia,kill-ledgerview";

  @Test
  void everyPromiseHoldsUnderFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    Cli.Run run = new Cli(dir).run(Stream.of(RUN.split(" ")).toArray());

    assertThat(run.code()).as(run.out() + run.err()).isZero();
    assertThat(run.out())
        .contains("PASSED", "\nretries ", "\nbuckets ")
        .doesNotContainPattern(" 0 checks");
  }
}
