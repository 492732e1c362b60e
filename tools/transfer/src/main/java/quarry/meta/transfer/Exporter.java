package quarry.meta.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.LiveCopies;
import quarry.meta.client.Session;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.WholeFile;
import quarry.meta.namespace.Tally;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.NewData;
import quarry.meta.protocol.ScanPosition;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Versioning;

/**
 * Writes the whole namespace at one index, in order. Pages are encoded and compressed in parallel,
 * each as a gzip member of its own. The file gets its name only once it is complete and on disk,
 * has been read back, and has been found to match the log's own count and digest.
 */
public final class Exporter {
  /** What was exported. Delete markers count as old versions. */
  public record Result(long index, long buckets, long objects, long oldVersions) {}

  private interface Lines {
    void write(JsonGenerator out) throws IOException;
  }

  private static final class GzipMember extends GZIPOutputStream {
    GzipMember(OutputStream out, int level) throws IOException {
      super(out);
      def.setLevel(level);
    }
  }

  /** Bounds memory, and is enough to keep up with one listener's scan. */
  private static final int PAGES_IN_FLIGHT = 8;

  /** A bucket may have a single object, which would compress badly alone. */
  private static final int PAGE_BYTES = 1 << 20;

  /** Each may have 32 KiB of settings. */
  private static final int PAGE_BUCKETS = 250;

  private final ArrayDeque<CompletableFuture<byte[]>> encoding = new ArrayDeque<>();
  private final ExportFile file;
  private final boolean gzip;
  private final PartSpool spool;

  /** Set if the source has no rows of parts, since its credential is limited. */
  private final @Nullable PinnedParts pinned;

  private final OldVersionSpool oldVersions;
  private final Set<String> versioned = new HashSet<>();

  private List<BucketObjects> page = new ArrayList<>();
  private int pageBytes;
  private boolean hasNewData;

  private Exporter(
      ExportFile file,
      boolean gzip,
      PartSpool spool,
      @Nullable PinnedParts pinned,
      OldVersionSpool oldVersions) {
    this.oldVersions = oldVersions;
    this.spool = spool;
    this.pinned = pinned;
    this.file = file;
    this.gzip = gzip;
  }

  /**
   * Exports a running cluster to the file, compressed if its name ends in {@code .gz}. Unless it
   * may replace, throws if the file exists by the time that the export is complete.
   */
  public static Result export(Session session, Path target, boolean mayReplace, Observer observer)
      throws IOException {
    try (PinnedRows rows = new PinnedRows(target.toAbsolutePath().resolveSibling(""))) {
      return new LiveCopies(session, observer)
          .once(
              target,
              rows,
              source ->
                  export(source, source.isWhole() ? null : rows, target, mayReplace, observer));
    }
  }

  /** Likewise, from any source. */
  public static Result export(
      BackupSource source, Path target, boolean mayReplace, Observer observer) throws IOException {
    return export(source, null, target, mayReplace, observer);
  }

  private static Result export(
      BackupSource source,
      @Nullable PinnedRows pinned,
      Path target,
      boolean mayReplace,
      Observer observer)
      throws IOException {
    Path folder = target.toAbsolutePath().resolveSibling("");
    boolean gzip = TextFile.isGzipped(target);
    int startBytes = start(source, gzip, ExportFormat.PLAIN_VERSION).length;
    return WholeFile.ORDINARY.make(
        target,
        mayReplace,
        partial -> {
          try (ExportFile file = new ExportFile(partial, startBytes, new DurableFiles());
              PartSpool spool = new PartSpool(folder);
              OldVersionSpool versions = new OldVersionSpool(folder)) {
            Exporter exporter =
                pinned == null
                    ? new Exporter(file, gzip, spool, null, versions)
                    : new Exporter(file, gzip, spool, pinned.parts, pinned.versions);
            return exporter.write(source, folder, observer);
          }
        });
  }

  private Result write(BackupSource source, Path folder, Observer observer) throws IOException {
    List<BucketRecord> buckets = source.buckets();
    Tally tally = new Tally();
    buckets.forEach(tally::add);
    try (BucketSpool details = new BucketSpool(folder, buckets)) {
      spoolOtherRows(source, details, tally, observer);
      for (List<BucketRecord> some :
          buckets.stream().gather(Gatherers.windowFixed(PAGE_BUCKETS)).toList()) {
        appendBuckets(some, details);
      }
    }
    for (int range = 0; range < source.ranges(); range++) {
      source.scan(
          range,
          run -> {
            addInOrder(run);
            tally.add(run);
            long done = tally.objects();
            observer.onProgress((double) done / Math.max(done + 1, source.loggedObjects()), done);
          });
      source.release(range);
    }
    oldVersions.moveBefore(null, this::add);
    endPage();
    if (source.isWhole()) {
      tally.requireAsLogged(source.loggedObjects(), source.loggedDigest());
    }
    long objects = tally.objects();
    long rows = buckets.size() + objects + oldVersions.size();
    append(out -> ExportFormat.writeEnd(out, rows, objects, source.loggedDigest()));
    drainTo(0);
    file.finish(start(source, gzip, ExportFormat.versionFor(hasNewData, !versioned.isEmpty())));
    return new Result(source.index(), buckets.size(), objects, oldVersions.size());
  }

  /** Reads all other rows, which the log's digest covers even where an export has no form. */
  private void spoolOtherRows(
      BackupSource source, BucketSpool details, Tally tally, Observer observer) throws IOException {
    AtomicBoolean leavesOut = new AtomicBoolean();
    source.scanOtherRows(
        row -> {
          tally.add(row);
          BucketRecord part = OtherRows.asBucket(row);
          BucketObjects oldVersion = OtherRows.asOldVersion(row);
          if (part != null) {
            details.add(part);
          } else if (oldVersion != null) {
            oldVersions.add(oldVersion);
          } else if (OtherRows.isOfParts(row)) {
            spool.add(row);
          } else if (!OtherRows.isDerived(row)) {
            leavesOut.set(true);
          }
        });
    if (leavesOut.get()) {
      observer.onNotice(
          "An export holds only buckets, objects and versions. A backup also holds the rest, such"
              + " as open uploads.");
    }
  }

  private void appendBuckets(List<BucketRecord> bare, BucketSpool details) throws IOException {
    List<BucketRecord> whole = new ArrayList<>();
    for (BucketRecord each : bare) {
      whole.add(details.whole(each));
      if (whole.getLast().getConfig().getVersioning() != Versioning.UNVERSIONED) {
        versioned.add(each.getName());
      }
      hasNewData = hasNewData || !BucketConfigs.isEmpty(BucketConfigs.of(whole.getLast()));
    }
    append(
        out -> {
          for (BucketRecord bucket : whole) {
            ExportFormat.writeBucket(out, bucket);
          }
        });
  }

  /** A key's versions come together, newest first. */
  private void addInOrder(BucketObjects run) throws IOException {
    if (!versioned.contains(run.getBucket())) {
      oldVersions.moveBefore(ScanPosition.of(run.getBucket(), ByteString.EMPTY), this::add);
      add(run);
      return;
    }
    for (ObjectRecord object : run.getObjectsList()) {
      oldVersions.merge(run.getBucket(), object, this::add);
    }
  }

  private void add(BucketObjects run) throws IOException {
    if (run.getObjectsList().stream()
        .allMatch(object -> object.getPartCount() == object.getPartListCount())) {
      addWhole(run);
      return;
    }
    for (ObjectRecord object : run.getObjectsList()) {
      BucketObjects.Builder one = BucketObjects.newBuilder().setBucket(run.getBucket());
      addWhole(one.addObjects(object.toBuilder().addAllPartList(partsOf(object))).build());
    }
  }

  private List<Part> partsOf(ObjectRecord object) throws IOException {
    return pinned == null || object.getPartCount() == 0
        ? spool.partsOf(object.getUploadId())
        : pinned.of(object.getUploadId());
  }

  private void addWhole(BucketObjects run) throws IOException {
    hasNewData = hasNewData || NewData.isIn(run);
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
    encoding.add(
        CompletableFuture.supplyAsync(() -> encode(lines, gzip, Deflater.DEFAULT_COMPRESSION)));
    drainTo(PAGES_IN_FLIGHT);
  }

  private void drainTo(int pages) throws IOException {
    while (encoding.size() > pages) {
      file.append(encoding.removeFirst().join());
    }
  }

  /** It is not compressed, so that its length is known before the objects are. */
  private static byte[] start(BackupSource source, boolean gzip, int version) {
    return encode(
        out -> ExportFormat.writeStart(out, source, version), gzip, Deflater.NO_COMPRESSION);
  }

  private static byte[] encode(Lines lines, boolean gzip, int level) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out =
        JsonRows.JSON.createGenerator(gzip ? new GzipMember(bytes, level) : bytes)) {
      out.setRootValueSeparator(null);
      lines.write(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
