package quarry.meta.acceptance;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.hadoop.ParquetReader;
import org.apache.parquet.hadoop.example.GroupReadSupport;

/** Finds a table's files with S3A, and prints each row. Its argument is the endpoint. */
final class HadoopJob {
  private HadoopJob() {}

  public static void main(String[] args) throws IOException {
    Configuration settings = new Configuration();
    settings.set("fs.s3a.endpoint", args[0]);
    settings.set("fs.s3a.endpoint.region", System.getenv("AWS_REGION"));
    settings.set("fs.s3a.access.key", System.getenv("AWS_ACCESS_KEY_ID"));
    settings.set("fs.s3a.secret.key", System.getenv("AWS_SECRET_ACCESS_KEY"));
    Path table = new Path("s3a://" + ProxySite.BUCKET + "/table");
    for (var files = table.getFileSystem(settings).listFiles(table, true); files.hasNext(); ) {
      Path file = files.next().getPath();
      try (var rows =
          ParquetReader.builder(new GroupReadSupport(), file).withConf(settings).build()) {
        for (Group row; (row = rows.read()) != null; ) {
          System.out.println(file.getParent().getName() + " " + row.getLong("id", 0));
        }
      }
    }
  }
}
