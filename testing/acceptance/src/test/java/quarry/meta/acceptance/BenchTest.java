package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import quarry.meta.cli.Main;

@ExtendWith(SharedCluster.Extension.class)
class BenchTest {
  @Test
  void theMainJobGetsRightAnswersOnNewKeysAndAgainOnTheSameKeysAndOverS3AndAlone(
      SharedCluster cluster) throws IOException {
    for (int run = 0; run < 4; run++) {
      StringWriter out = new StringWriter();
      StringWriter err = new StringWriter();
      String options = "--keys 10000 --reads 1000 --writes 200 --seconds 2 --warm-up 0 --json";
      String protocol = run == 2 ? " --protocol s3" : run == 3 ? " --protocol lone" : "";
      String[] arguments = ("bench " + options + protocol + " --dir DIR").split(" ", -1);
      arguments[arguments.length - 1] = cluster.dir().toString();

      int exitCode = Main.run(new PrintWriter(out), new PrintWriter(err), arguments);

      assertThat(exitCode).as("%s%s", err, out).isZero();
      assertThat(err.toString().contains("already loaded")).isEqualTo(run > 0);
      JsonNode figures = new ObjectMapper().readTree(out.toString().lines().toList().getLast());
      assertThat(figures.path("wrong").asInt(-1)).isZero();
      assertThat(figures.path("failed").asInt(-1)).isZero();
      assertThat(figures.path("readsPerSecond").asInt()).isBetween(800, 1200);
      assertThat(figures.path("ledgerviewCompared").asBoolean()).isTrue();
    }
  }
}
