import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;
import quarry.meta.client.ListQuery;
import quarry.meta.client.QuarryClient;
import scala.Tuple2;

/**
 * Adds up the bytes in each top folder of a bucket. The driver lists the folders, and the executors
 * list and stat their objects, which the client sends to listeners.
 *
 * <p>Takes the seeds, a credentials folder that every executor has, and the bucket.
 */
public final class FolderSizes {
  /** One for each JVM, shared by its tasks. Its threads do not keep the JVM alive. */
  private static QuarryClient shared;

  private FolderSizes() {}

  public static void main(String[] args) throws IOException {
    String bucket = args[2];
    List<String> folders = new ArrayList<>();
    client(args).listAll(ListQuery.of(bucket).delimiter("/")).prefixes().forEach(folders::add);
    try (var spark = new JavaSparkContext(new SparkConf().setAppName("FolderSizes"))) {
      var sizes =
          spark
              .parallelize(folders)
              .flatMapToPair(folder -> keysIn(client(args), bucket, folder))
              .repartition(spark.defaultParallelism())
              .mapValues(key -> sizeOf(client(args), bucket, key))
              .reduceByKey(Long::sum)
              .collectAsMap();
      new TreeMap<>(sizes).forEach((folder, bytes) -> System.out.println(folder + " " + bytes));
    }
  }

  private static Iterator<Tuple2<String, String>> keysIn(
      QuarryClient client, String bucket, String folder) {
    List<Tuple2<String, String>> keys = new ArrayList<>();
    client
        .listAll(ListQuery.of(bucket).prefix(folder))
        .objects()
        .forEach(object -> keys.add(new Tuple2<>(folder, object.key())));
    return keys.iterator();
  }

  /** The listing had the size too. A real job stats a key to learn where its data is. */
  private static long sizeOf(QuarryClient client, String bucket, String key) {
    return client.stat(bucket, key).object().map(object -> object.size()).orElse(0L);
  }

  private static synchronized QuarryClient client(String[] args) throws IOException {
    if (shared == null) {
      shared =
          QuarryClient.builder(List.of(args[0].split(","))).credentials(Path.of(args[1])).build();
    }
    return shared;
  }
}
