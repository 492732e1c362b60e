import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Writes, changes and reads each kind of table in -Dtables, and prints its name if all was right.
 */
public class Tables {
  private static final String LAKE = "s3a://lake/";

  private static final SparkSession SPARK =
      SparkSession.builder()
          .config("spark.sql.shuffle.partitions", 2)
          .config("spark.databricks.delta.snapshotPartitions", 2)
          // The connector must make this harmless.
          .config("spark.hadoop.delta.enableFastS3AListFrom", true)
          .config("spark.databricks.delta.retentionDurationCheck.enabled", false)
          .config("spark.sql.sources.parallelPartitionDiscovery.parallelism", 2)
          .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
          .config(
              "spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
          .config("spark.sql.catalog.ice", "org.apache.iceberg.spark.SparkCatalog")
          .config("spark.sql.catalog.ice.type", "hadoop")
          .config("spark.sql.catalog.ice.warehouse", LAKE + "iceberg")
          .getOrCreate();

  public static void main(String[] args) throws IOException {
    try {
      for (String kind : System.getProperty("tables").split(" ")) {
        switch (kind) {
          case "parquet" -> parquet(SPARK, LAKE + kind);
          case "magic" -> parquet(withMagicCommitter(), LAKE + kind);
          case "delta" -> delta(LAKE + kind);
          case "iceberg" -> iceberg();
          default -> throw new IllegalArgumentException(kind);
        }
        System.out.println(kind);
      }
    } finally {
      SPARK.stop();
    }
  }

  private static SparkSession withMagicCommitter() {
    SparkSession session = SPARK.newSession();
    String binding = "org.apache.spark.internal.io.cloud.";
    session.conf().set("fs.s3a.committer.name", "magic");
    session
        .conf()
        .set("spark.sql.sources.commitProtocolClass", binding + "PathOutputCommitProtocol");
    session
        .conf()
        .set("spark.sql.parquet.output.committer.class", binding + "BindingParquetOutputCommitter");
    return session;
  }

  private static void parquet(SparkSession session, String path) throws IOException {
    rows(session, 500, 600).write().partitionBy("day").parquet(path);
    rows(session, 0, 100).write().mode("overwrite").partitionBy("day").parquet(path);
    expect(session.read().parquet(path), "[100,4950]");
    expect(session.read().parquet(path).where("day = 1"), "[25,1225]");
    expect(session.read().parquet(path + "/day=[01]/*.parquet"), "[50,2425]");
    // Only S3A's committers write a report into this file.
    Path success = new Path(path, "_SUCCESS");
    var files = success.getFileSystem(SPARK.sparkContext().hadoopConfiguration());
    boolean hasReport = files.getFileStatus(success).getLen() > 0;
    if (hasReport != path.endsWith("magic")) {
      throw new AssertionError("Another committer wrote " + path);
    }
  }

  private static void delta(String path) {
    rows(SPARK, 0, 50).write().format("delta").partitionBy("day").save(path);
    rows(SPARK, 50, 100).write().format("delta").mode("append").save(path);
    SPARK.sql("DELETE FROM delta.`" + path + "` WHERE id < 10");
    expect(SPARK.read().format("delta").load(path), "[90,4905]");
    expect(SPARK.read().format("delta").option("versionAsOf", 0).load(path), "[50,1225]");
    SPARK.sql("VACUUM delta.`" + path + "` RETAIN 0 HOURS");
    expect(SPARK.read().format("delta").load(path), "[90,4905]");
  }

  private static void iceberg() {
    SPARK.sql("CREATE TABLE ice.db.t (id bigint, day bigint) USING iceberg PARTITIONED BY (day)");
    rows(SPARK, 0, 50).write().insertInto("ice.db.t");
    rows(SPARK, 50, 100).write().insertInto("ice.db.t");
    SPARK.sql("DELETE FROM ice.db.t WHERE day = 1");
    expect(SPARK.table("ice.db.t"), "[75,3725]");
  }

  private static Dataset<Row> rows(SparkSession session, long from, long to) {
    return session.range(from, to).selectExpr("id", "id % 4 AS day");
  }

  private static void expect(Dataset<Row> table, String countAndSum) {
    String found = table.selectExpr("count(*)", "sum(id)").first().toString();
    if (!found.equals(countAndSum)) {
      throw new AssertionError("Expected a count and sum of " + countAndSum + ", not " + found);
    }
  }
}
