package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Real Spark jobs on the connector's jar, with the proxy and a store. Run .ci/install-spark first.
 */
@Tag("slow")
class SparkTest {
  @ParameterizedTest
  @CsvSource({"3.5, parquet delta iceberg", "4.0, parquet magic delta iceberg"})
  void writesAndReadsTables(String version, String tables, @TempDir Path dir)
      throws IOException, GeneralSecurityException {
    try (ProxySite site = new ProxySite(dir)) {
      site.start();
      List<String> command = new ArrayList<>();
      command.add(Path.of("../spark/run").toAbsolutePath().toString());
      command.addAll(List.of(version, "Tables", "-Xmx2g", "-Dtables=" + tables));
      command.add("-Djavax.net.ssl.trustStore=" + site.trustStore());
      site.hadoopSettings()
          .forEach((name, value) -> command.add("-Dspark.hadoop." + name + "=" + value));

      String printed = site.run(command.stream(), Duration.ofMinutes(8));

      // VACUUM prints a line of its own.
      assertThat(printed.lines().filter(line -> !line.startsWith("Deleted ")))
          .containsExactly(tables.split(" "));
      assertThat(Files.readString(dir.resolve("job.err")))
          .contains("Bucket lake uses quarry-meta")
          .doesNotContain("uses plain S3A");
    }
  }
}
