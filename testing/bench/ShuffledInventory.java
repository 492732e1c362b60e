import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.StringJoiner;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.codec.digest.DigestUtils;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Layout;
import quarry.meta.bench.data.Records;
import quarry.meta.files.Parallel;

/**
 * Writes the mix's keys as an S3 Inventory in no order, to time {@code load} and {@code import}.
 *
 * <p>Usage: {@code java -cp 'cli/target/lib/*:cli/target/lib/internal/*' ShuffledInventory.java
 * FOLDER KEYS FILES}
 */
final class ShuffledInventory {
  /** A prime above any key count, so multiplying by it permutes the keys. */
  private static final long SCATTER = 2_654_435_761L;

  private static final long MADE_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  public static void main(String[] args) throws IOException {
    Path folder = Files.createDirectories(Path.of(args[0]));
    Dataset dataset = new Dataset(Layout.LAKE, Integer.parseInt(args[1]));
    int files = Integer.parseInt(args[2]);
    Parallel.run(files, file -> write(dataset, file, files, folder.resolve(file + ".csv.gz")));
    StringJoiner entries = new StringJoiner(",");
    for (int file = 0; file < files; file++) {
      String md5 = DigestUtils.md5Hex(Files.readAllBytes(folder.resolve(file + ".csv.gz")));
      entries.add("{\"key\": \"%d.csv.gz\", \"MD5checksum\": \"%s\"}".formatted(file, md5));
    }
    Files.writeString(
        folder.resolve("manifest.json"),
        """
        {"fileFormat": "CSV", "creationTimestamp": "%d", "files": [%s],
         "fileSchema": "Bucket, Key, Size, LastModifiedDate, ETag, StorageClass"}
        """
            .formatted(MADE_MS, entries));
  }

  private static void write(Dataset dataset, int first, int step, Path file) throws IOException {
    try (OutputStream packed = new GZIPOutputStream(Files.newOutputStream(file), 1 << 16);
        Writer out = new OutputStreamWriter(packed, StandardCharsets.UTF_8)) {
      for (long i = first; i < dataset.keys(); i += step) {
        int key = (int) (i * SCATTER % dataset.keys());
        Directory directory = dataset.directoryOf(key);
        String row =
            String.join(
                "\",\"",
                directory.bucket(),
                URLEncoder.encode(directory.fileKey(key), StandardCharsets.UTF_8)
                    .replace("%2F", "/"),
                Long.toString(Records.size(key, Records.LOADED)),
                Instant.ofEpochMilli(MADE_MS - key / 20 * 1000L).toString().replace("Z", ".000Z"),
                Records.etag(key, Records.LOADED),
                Records.storageClass(key, Records.LOADED));
        out.write('"' + row + "\"\n");
      }
    }
  }
}
