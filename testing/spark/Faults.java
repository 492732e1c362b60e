import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.delta.DeltaLog;

/**
 * Spark's part of testing/spark/faults. Until the file "stop" appears, it prints "right", "wrong"
 * or "failed" and the name of each check.
 */
public class Faults {
  private static final String WAY = System.getProperty("way");
  private static final String LAKE = "s3a://lake/";
  private static final File STOP = new File("stop");
  private static final int COMMITS = 3;
  private static final int ROWS = 100;
  private static final long TREE_FILES = 100_000;

  private static final SparkSession SPARK =
      SparkSession.builder()
          .config("spark.sql.shuffle.partitions", 1)
          .config("spark.databricks.delta.snapshotPartitions", 1)
          .config("spark.databricks.delta.properties.defaults.checkpointInterval", 2)
          .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
          .config(
              "spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
          .config("spark.sql.catalog.ice", "org.apache.iceberg.spark.SparkCatalog")
          .config("spark.sql.catalog.ice.type", "hadoop")
          .config("spark.sql.catalog.ice.cache-enabled", false)
          .config("spark.sql.catalog.ice.warehouse", LAKE + WAY + "/iceberg")
          .getOrCreate();

  public static void main(String[] args) throws Exception {
    FutureTask<Void> listings = new FutureTask<>(Faults::listings);
    new Thread(listings).start();
    for (int table = 0; !STOP.exists(); table++) {
      parquet(LAKE + WAY + "/parquet/" + table);
      delta(LAKE + WAY + "/delta/" + table);
      iceberg("ice.db.t" + table);
    }
    listings.get();
    SPARK.stop();
  }

  private static void parquet(String path) {
    for (int commit = 0; commit < COMMITS; commit++) {
      var writer = rows(commit).write().mode("append").partitionBy("day");
      if (!write("parquet", () -> writer.parquet(path))) {
        return;
      }
      expectRows("parquet-rows", commit, () -> SPARK.read().parquet(path));
      expectRows("parquet-glob", commit, () -> SPARK.read().parquet(path + "/day=*/*.parquet"));
    }
    if (write("parquet", () -> rows(0).write().mode("overwrite").parquet(path))) {
      expectRows("parquet-rows", 0, () -> SPARK.read().parquet(path));
    }
  }

  private static void delta(String path) {
    String table = "delta.`" + path + "`";
    for (int commit = 0; commit < COMMITS; commit++) {
      var writer = rows(commit).write().format("delta").mode("append").partitionBy("day");
      if (!write("delta", () -> writer.save(path))) {
        return;
      }
      DeltaLog.clearCache();
      expectRows("delta-rows", commit, () -> SPARK.read().format("delta").load(path));
      expect(
          "delta-version",
          (long) commit,
          () -> DeltaLog.forTable(SPARK, path).unsafeVolatileSnapshot().version());
    }
    expectRows("delta-rows", 1, () -> SPARK.sql("SELECT * FROM " + table + " VERSION AS OF 1"));
  }

  private static void iceberg(String table) {
    String columns = " (id bigint, day string) USING iceberg PARTITIONED BY (day)";
    if (!write("iceberg", () -> SPARK.sql("CREATE TABLE " + table + columns))) {
      return;
    }
    for (int commit = 0; commit < COMMITS; commit++) {
      var writer = rows(commit).write();
      if (!write("iceberg", () -> writer.insertInto(table))) {
        return;
      }
      expectRows("iceberg-rows", commit, () -> SPARK.table(table));
      expect("iceberg-version", commit + 1L, () -> SPARK.table(table + ".history").count());
    }
  }

  private static Void listings() throws Exception {
    FileSystem fs = new Path(LAKE).getFileSystem(SPARK.sparkContext().hadoopConfiguration());
    var odd = Files.readAllLines(new File("odd.txt").toPath()).stream().sorted().toList();
    var tree = LongStream.range(0, TREE_FILES).boxed().toList();
    for (int round = 0; !STOP.exists(); round++) {
      expect("odd-files", odd, () -> namesAndSizes(walk(fs, "odd")));
      expect("odd-glob", odd, () -> namesAndSizes(glob(fs, "odd/*/*")));
      marker(fs, new Path(LAKE + WAY + "/markers/" + round));
      if (WAY.equals("connector")) {
        expect("tree-files", tree, () -> sizes(walk(fs, "tree")));
        expect("tree-glob", tree, () -> sizes(glob(fs, "tree/*/*")));
        expect(
            "tree-count",
            TREE_FILES,
            () -> fs.getContentSummary(new Path(LAKE + "tree")).getFileCount());
      }
      Thread.sleep(500);
    }
    return null;
  }

  private static void marker(FileSystem fs, Path folder) {
    if (expect("marker-write", true, () -> fs.mkdirs(folder))) {
      expect("marker-read", 0, () -> fs.listStatus(folder).length);
      if (expect("marker-write", true, () -> fs.delete(folder, false))) {
        expect("marker-read", false, () -> fs.exists(folder));
      }
    }
  }

  /** Reads slowly, so that most faults strike in the middle of a listing. */
  private static List<FileStatus> walk(FileSystem fs, String folder) throws Exception {
    List<FileStatus> found = new ArrayList<>();
    for (var files = fs.listFiles(new Path(LAKE + folder), true); files.hasNext(); ) {
      found.add(files.next());
      if (found.size() % 1000 == 0) {
        Thread.sleep(50);
      }
    }
    return found;
  }

  private static List<FileStatus> glob(FileSystem fs, String pattern) throws IOException {
    return List.of(fs.globStatus(new Path(LAKE + pattern)));
  }

  private static List<String> namesAndSizes(List<FileStatus> files) {
    return files.stream()
        .map(file -> file.getPath().toUri().getPath() + " " + file.getLen())
        .sorted()
        .toList();
  }

  private static List<Long> sizes(List<FileStatus> files) {
    return files.stream().map(FileStatus::getLen).sorted().toList();
  }

  private static Dataset<Row> rows(long commit) {
    return SPARK
        .range(commit * ROWS, (commit + 1) * ROWS)
        .selectExpr("id", "concat('a +%é', id % 3) AS day");
  }

  /** A failed write may have taken effect, so its table is then given up. */
  private static boolean write(String kind, Runnable write) {
    return expect(kind + "-write", true, Executors.callable(write, true));
  }

  private static void expectRows(String name, long lastCommit, Callable<Dataset<Row>> table) {
    long count = (lastCommit + 1) * ROWS;
    expect(
        name,
        "[" + count + "," + count * (count - 1) / 2 + "]",
        () -> table.call().selectExpr("count(*)", "sum(id)").first().toString());
  }

  private static boolean expect(String name, Object wanted, Callable<?> read) {
    Object found;
    try {
      found = read.call();
    } catch (Exception e) {
      e.printStackTrace();
      // To call a committed file or table missing is a wrong answer, however loud.
      if (!(e instanceof AnalysisException)
          && ExceptionUtils.indexOfType(e, FileNotFoundException.class) < 0) {
        System.out.println("failed " + name + " " + brief(e));
        return false;
      }
      found = e;
    }
    boolean isRight = wanted.equals(found);
    System.out.println(isRight ? "right " + name : "wrong " + name + " " + brief(found));
    return isRight;
  }

  private static String brief(Object found) {
    String text = found instanceof List<?> list ? list.size() + " entries" : found.toString();
    return LocalTime.now() + " " + StringUtils.abbreviate(text.replace('\n', ' '), 300);
  }
}
