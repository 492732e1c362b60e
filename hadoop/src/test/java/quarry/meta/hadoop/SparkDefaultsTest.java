package quarry.meta.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparkDefaultsTest {
  @Test
  void theyAreFoundWhereSparkLooks(@TempDir Path home) throws IOException {
    Path conf = Files.createDirectory(home.resolve("conf"));
    Files.writeString(
        conf.resolve("spark-defaults.conf"), "spark.hadoop.fs.s3a.endpoint  https://a \n");
    Files.writeString(
        home.resolve("spark-defaults.conf"), "spark.hadoop.fs.s3a.endpoint=https://b\n");

    assertThat(endpoint(Map.of("SPARK_HOME", home.toString()))).isEqualTo("https://a");
    assertThat(endpoint(Map.of("SPARK_HOME", home.toString(), "SPARK_CONF_DIR", home.toString())))
        .isEqualTo("https://b");
    assertThat(endpoint(Map.of("SPARK_HOME", conf.toString()))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "endpoint, false, false",
    "quarry.seeds, true, false",
    "quarry.seeds, false, true",
    "bucket.b.quarry.seeds, true, true"
  })
  void theEndpointComesFromTheFileWhoseSeedsCount(
      String name, boolean hadoopHasOwn, boolean isSparks) {
    Map<String, String> spark = Map.of("fs.s3a." + name, "a:7100");

    assertThat(Settings.givesTheSeeds(spark, "fs.s3a.bucket.b.quarry.seeds", hadoopHasOwn))
        .isEqualTo(isSparks);
  }

  @Test
  void anEndpointBesideSparksSeedsHidesHadoopsEndpointForTheBucket() {
    assertThat(
            Settings.hidingOtherEndpoints(Map.of("fs.s3a.endpoint", "quarry"), "fs.s3a.bucket.b"))
        .containsEntry("fs.s3a.endpoint", "quarry")
        .containsEntry("fs.s3a.bucket.b.endpoint", "");
    assertThat(Settings.hidingOtherEndpoints(Map.of(), "fs.s3a.bucket.b")).isEmpty();
  }

  private static String endpoint(Map<String, String> environment) throws IOException {
    return SparkDefaults.read(environment).getOrDefault("fs.s3a.endpoint", "");
  }
}
