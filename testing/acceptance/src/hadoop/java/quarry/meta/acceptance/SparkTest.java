package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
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
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real Spark jobs on the connector's jar, with the proxy and a store. Run .ci/install-spark first.
 */
@Tag("slow")
class SparkTest {
  @ParameterizedTest
  @CsvSource({"3.5, parquet delta iceberg", "4.0, parquet magic delta iceberg"})
  void writesAndReadsTables(String version, String tables, @TempDir Path dir)
      throws IOException, GeneralSecurityException {
    runTables(version, tables, dir, List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.5", "4.0"})
  void asksAnEndpointThatIsExemptFromTheHttpProxy(String version, @TempDir Path dir)
      throws IOException, GeneralSecurityException {
    try (Socket deadProxy = new Socket()) {
      deadProxy.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      runTables(
          version,
          "parquet",
          dir,
          List.of(
              "-Dspark.hadoop.fs.s3a.proxy.host=127.0.0.1",
              "-Dspark.hadoop.fs.s3a.proxy.port=" + deadProxy.getLocalPort(),
              "-Dhttp.nonProxyHosts=127.*"));
    }
  }

  private static void runTables(String version, String tables, Path dir, List<String> options)
      throws IOException, GeneralSecurityException {
    try (ProxySite site = new ProxySite(dir)) {
      site.start();
      List<String> command = new ArrayList<>();
      command.add(Path.of("../spark/run").toAbsolutePath().toString());
      command.addAll(List.of(version, "Tables", "-Xmx2g", "-Dtables=" + tables));
      command.add("-Djavax.net.ssl.trustStore=" + site.trustStore());
      command.addAll(options);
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
