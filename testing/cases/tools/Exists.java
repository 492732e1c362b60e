import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Takes Hadoop's settings, and keeps asking about the path whose number it last read. */
public class Exists {
  public static void main(String[] args) throws Exception {
    Configuration conf = new Configuration();
    Arrays.stream(args).map(arg -> arg.split("=", 2)).forEach(pair -> conf.set(pair[0], pair[1]));
    FileSystem fs = FileSystem.newInstance(URI.create("s3a://lake/"), conf);
    AtomicInteger current = new AtomicInteger();
    AtomicInteger calls = new AtomicInteger();
    AtomicInteger missing = new AtomicInteger();
    Runnable ask =
        () -> {
          try {
            while (true) {
              missing.addAndGet(isFound(fs, new Path("/t/" + current.get())) ? 0 : 1);
              calls.incrementAndGet();
            }
          } catch (Exception e) {
            e.printStackTrace();
            System.exit(2);
          }
        };
    for (int i = 0; i < 8; i++) {
      new Thread(ask).start();
    }
    while (calls.get() < 100) {
      Thread.sleep(10);
    }
    System.out.println("ready");
    for (Scanner in = new Scanner(System.in); in.hasNextInt(); ) {
      current.set(in.nextInt());
    }
    System.out.println(calls + " " + missing);
    System.exit(0);
  }

  /** With -Dlist=true, it asks by a listing. */
  static boolean isFound(FileSystem fs, Path path) throws IOException {
    if (!Boolean.getBoolean("list")) {
      return fs.exists(path);
    }
    try {
      fs.listStatus(path);
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }
}
