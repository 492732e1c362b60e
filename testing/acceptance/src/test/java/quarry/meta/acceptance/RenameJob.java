package quarry.meta.acceptance;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Has stock S3A rename the files {@code proxied-*} through the proxy, and {@code direct-*} in the
 * store.
 */
final class RenameJob {
  private RenameJob() {}

  public static void main(String[] args) throws IOException {
    Configuration settings = HadoopFiles.s3a(args[0], ProxySite.ACCESS_KEY, ProxySite.SECRET);
    // SeaweedFS takes a copy's headers from the request only if it is made in parts.
    settings.set("fs.s3a.multipart.threshold", "5M");
    settings.set("fs.s3a.multipart.size", "5M");
    renameAll(settings, "proxied");
    settings.set("fs.s3a.endpoint", "https://127.0.0.1:" + System.getenv("STORE_PORT"));
    renameAll(settings, "direct");
  }

  private static void renameAll(Configuration settings, String side) throws IOException {
    try (FileSystem files = HadoopFiles.open(ProxySite.BUCKET, settings)) {
      for (FileStatus file : files.globStatus(new Path("/" + side + "-*"))) {
        if (!files.rename(file.getPath(), file.getPath().suffix("-moved"))) {
          throw new IOException("Did not rename " + file.getPath());
        }
      }
    }
  }
}
