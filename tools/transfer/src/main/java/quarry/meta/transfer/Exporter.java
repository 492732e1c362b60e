package quarry.meta.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.files.WholeFile;
import quarry.meta.namespace.Tally;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.ScanPage;

/**
 * Writes the whole namespace at one index, in order. Pages are encoded and compressed in parallel,
 * each as a gzip member of its own. The file gets its name only once it is complete and on disk,
 * and has been found to match the log's own count and digest.
 */
public final class Exporter {
  /** What was exported. */
  public record Result(long index, long buckets, long objects) {}

  private interface Lines {
    void write(JsonGenerator out) throws IOException;
  }

  /** Bounds memory, and is enough to keep up with one listener's scan. */
  private static final int PAGES_IN_FLIGHT = 8;

  private final ArrayDeque<CompletableFuture<byte[]>> encoding = new ArrayDeque<>();
  private final OutputStream file;
  private final boolean gzip;

  private Exporter(OutputStream file, boolean gzip) {
    this.file = file;
    this.gzip = gzip;
  }

  /** Exports to the file, replacing it, and compressed if its name ends in {@code .gz}. */
  public static Result export(Session session, Path target, Observer observer) throws IOException {
    try (Snapshot snapshot = session.snapshot()) {
      return WholeFile.ORDINARY.write(
          target, out -> new Exporter(out, TextFile.isGzipped(target)).write(snapshot, observer));
    }
  }

  private Result write(Snapshot snapshot, Observer observer) throws IOException {
    List<BucketInfo> buckets = snapshot.listBuckets("");
    append(
        out -> {
          ExportFormat.writeStart(out, snapshot.cursor());
          for (BucketInfo bucket : buckets) {
            ExportFormat.writeBucket(out, bucket);
          }
        });
    Tally tally = new Tally();
    buckets.forEach(bucket -> tally.add(bucket.toRecord()));
    for (Snapshot.Range range : snapshot.ranges()) {
      for (ScanPage page : snapshot.scan(range, true)) {
        append(out -> writePage(out, page));
        page.getBucketsList().forEach(tally::add);
        long done = tally.objects();
        observer.onProgress((double) done / Math.max(done + 1, snapshot.estimatedObjects()), done);
      }
    }
    // The log has figures only for the whole namespace.
    if (!snapshot.isLimited()) {
      tally.requireAsLogged(snapshot.estimatedObjects(), snapshot.digest());
    }
    long objects = tally.objects();
    append(out -> ExportFormat.writeEnd(out, buckets.size() + objects, objects, snapshot.digest()));
    drainTo(0);
    return new Result(snapshot.index(), buckets.size(), objects);
  }

  private static void writePage(JsonGenerator out, ScanPage page) throws IOException {
    for (BucketObjects bucket : page.getBucketsList()) {
      for (ObjectRecord record : bucket.getObjectsList()) {
        ExportFormat.writeObject(out, bucket.getBucket(), record);
      }
    }
  }

  private void append(Lines lines) throws IOException {
    encoding.add(CompletableFuture.supplyAsync(() -> encode(lines)));
    drainTo(PAGES_IN_FLIGHT);
  }

  private void drainTo(int pages) throws IOException {
    while (encoding.size() > pages) {
      file.write(encoding.removeFirst().join());
    }
  }

  private byte[] encode(Lines lines) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out =
        JsonRows.JSON.createGenerator(gzip ? new GZIPOutputStream(bytes) : bytes)) {
      out.setRootValueSeparator(null);
      lines.write(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
