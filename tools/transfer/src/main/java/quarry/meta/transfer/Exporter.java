package quarry.meta.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.LiveCopies;
import quarry.meta.client.Session;
import quarry.meta.files.WholeFile;
import quarry.meta.namespace.Tally;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;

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

  /** A bucket may have a single object, which would compress badly alone. */
  private static final int PAGE_BYTES = 1 << 20;

  /** Each may have 32 KiB of settings. */
  private static final int PAGE_BUCKETS = 250;

  private final ArrayDeque<CompletableFuture<byte[]>> encoding = new ArrayDeque<>();
  private final OutputStream file;
  private final boolean gzip;
  private final PartSpool spool;

  /** Set if the source has no rows of parts, since its credential is limited. */
  private final @Nullable Session live;

  private List<BucketObjects> page = new ArrayList<>();
  private int pageBytes;

  private Exporter(OutputStream file, boolean gzip, PartSpool spool, @Nullable Session live) {
    this.spool = spool;
    this.live = live;
    this.file = file;
    this.gzip = gzip;
  }

  /**
   * Exports a running cluster to the file, compressed if its name ends in {@code .gz}. Unless it
   * may replace, throws if the file exists by the time that the export is complete.
   */
  public static Result export(Session session, Path target, boolean mayReplace, Observer observer)
      throws IOException {
    return new LiveCopies(session, observer)
        .once(
            target,
            source ->
                export(source, source.isWhole() ? null : session, target, mayReplace, observer));
  }

  /** Likewise, from any source. */
  public static Result export(
      BackupSource source, Path target, boolean mayReplace, Observer observer) throws IOException {
    return export(source, null, target, mayReplace, observer);
  }

  private static Result export(
      BackupSource source,
      @Nullable Session live,
      Path target,
      boolean mayReplace,
      Observer observer)
      throws IOException {
    return WholeFile.ORDINARY.write(
        target,
        mayReplace,
        out -> {
          try (PartSpool spool = new PartSpool(target.toAbsolutePath().resolveSibling(""))) {
            return new Exporter(out, TextFile.isGzipped(target), spool, live)
                .write(source, observer);
          }
        });
  }

  private Result write(BackupSource source, Observer observer) throws IOException {
    List<BucketRecord> buckets = source.buckets();
    Tally tally = new Tally();
    buckets.forEach(tally::add);
    ExportFormat.Origin origin =
        new ExportFormat.Origin(source.clusterId(), source.historyId(), source.index());
    append(out -> ExportFormat.writeStart(out, origin));
    for (List<BucketRecord> some :
        withDetails(buckets, source, tally, observer).stream()
            .gather(Gatherers.windowFixed(PAGE_BUCKETS))
            .toList()) {
      append(
          out -> {
            for (BucketRecord bucket : some) {
              ExportFormat.writeBucket(out, bucket);
            }
          });
    }
    for (int range = 0; range < source.ranges(); range++) {
      source.scan(
          range,
          run -> {
            add(run);
            tally.add(run);
            long done = tally.objects();
            observer.onProgress((double) done / Math.max(done + 1, source.loggedObjects()), done);
          });
      source.release(range);
    }
    endPage();
    if (source.isWhole()) {
      tally.requireAsLogged(source.loggedObjects(), source.loggedDigest());
    }
    long objects = tally.objects();
    append(
        out ->
            ExportFormat.writeEnd(out, buckets.size() + objects, objects, source.loggedDigest()));
    drainTo(0);
    return new Result(source.index(), buckets.size(), objects);
  }

  /** Reads all other rows, which the log's digest covers even where an export has no form. */
  private Collection<BucketRecord> withDetails(
      List<BucketRecord> buckets, BackupSource source, Tally tally, Observer observer)
      throws IOException {
    Map<String, BucketRecord> detailed = new LinkedHashMap<>();
    buckets.forEach(bucket -> detailed.put(bucket.getName(), bucket));
    AtomicBoolean leavesOut = new AtomicBoolean();
    source.scanOtherRows(
        row -> {
          tally.add(row);
          BucketRecord part = OtherRows.asBucket(row);
          if (part != null) {
            detailed.computeIfPresent(
                part.getName(), (_, bucket) -> bucket.toBuilder().mergeFrom(part).build());
          } else if (OtherRows.isOfParts(row)) {
            spool.add(row);
          } else if (!OtherRows.isDerived(row)) {
            leavesOut.set(true);
          }
        });
    if (leavesOut.get()) {
      observer.onNotice(
          "An export holds only buckets and objects. A backup also holds the rest, such as open"
              + " uploads.");
    }
    return detailed.values();
  }

  private void add(BucketObjects run) throws IOException {
    if (run.getObjectsList().stream().allMatch(object -> object.getPartCount() == 0)) {
      addWhole(run);
      return;
    }
    for (ObjectRecord object : run.getObjectsList()) {
      BucketObjects.Builder one = BucketObjects.newBuilder().setBucket(run.getBucket());
      addWhole(
          one.addObjects(object.toBuilder().addAllPartList(partsOf(run.getBucket(), object)))
              .build());
    }
  }

  private List<Part> partsOf(String bucket, ObjectRecord object) throws IOException {
    if (live == null || object.getPartCount() == 0) {
      return spool.partsOf(object.getUploadId());
    }
    // An object's parts never change, so a later read of the same object will do.
    String key = object.getKey().toStringUtf8();
    PartPage now = live.uploads().parts(bucket, key);
    if (now.getRecord().getUploadId() != object.getUploadId()) {
      throw new IOException(
          "%s/%s was replaced before its parts were read. Export again, or use a credential for all buckets"
              .formatted(bucket, Texts.escape(key)));
    }
    return now.getPartsList();
  }

  private void addWhole(BucketObjects run) throws IOException {
    page.add(run);
    pageBytes += run.getSerializedSize();
    if (pageBytes >= PAGE_BYTES) {
      endPage();
    }
  }

  private void endPage() throws IOException {
    List<BucketObjects> full = page;
    append(out -> writePage(out, full));
    page = new ArrayList<>();
    pageBytes = 0;
  }

  private static void writePage(JsonGenerator out, List<BucketObjects> page) throws IOException {
    for (BucketObjects bucket : page) {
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
