package quarry.meta.hadoop;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;

/** Hadoop's settings in {@code spark-defaults.conf}. Spark merges them with a job's own. */
final class SparkDefaults {
  private static final String SPARK_PREFIX = "spark.hadoop.";

  private SparkDefaults() {}

  /** Looks where {@code spark-submit} does, and returns nothing if there is no such file. */
  static Map<String, String> read(Map<String, String> environment) throws IOException {
    Map<String, String> settings = new HashMap<>();
    Optional<Path> defaults =
        Optional.ofNullable(environment.get("SPARK_CONF_DIR"))
            .or(
                () ->
                    Optional.ofNullable(environment.get("SPARK_HOME")).map(home -> home + "/conf"))
            .map(folder -> Path.of(folder, "spark-defaults.conf"))
            .filter(Files::isReadable);
    if (defaults.isPresent()) {
      Properties spark = new Properties();
      try (Reader in =
          new InputStreamReader(Files.newInputStream(defaults.get()), StandardCharsets.UTF_8)) {
        spark.load(in);
      }
      for (String name : spark.stringPropertyNames()) {
        if (name.startsWith(SPARK_PREFIX)) {
          settings.put(name.substring(SPARK_PREFIX.length()), spark.getProperty(name).strip());
        }
      }
    }
    return settings;
  }
}
