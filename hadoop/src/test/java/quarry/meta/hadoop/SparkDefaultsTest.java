package quarry.meta.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private static String endpoint(Map<String, String> environment) throws IOException {
    return SparkDefaults.read(environment).getOrDefault("fs.s3a.endpoint", "");
  }
}
