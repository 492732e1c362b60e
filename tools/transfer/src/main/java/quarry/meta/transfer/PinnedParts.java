package quarry.meta.transfer;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.commons.io.function.IOBiConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.PinnedSource;
import quarry.meta.client.Uploads;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;

/**
 * The parts of a copy that has no rows of them, since its credential is limited. They are read
 * through the copy's pin. A completed upload's parts never change, so they outlast a lost pin. For
 * one thread.
 */
final class PinnedParts implements Closeable {
  /** Objects without parts may go on for longer than a lease. */
  private static final long KEEP_NANOS = Limits.DEFAULT_PIN_LEASE.toNanos() / 10;

  private final Path folder;
  private @Nullable PartSpool spool;
  private int added;
  private long keptNanos;

  // The ids ascend. Each has its number in the spool, or 0 if it has not been read.
  private long[] uploadIds = {};
  private int[] numbers = {};

  PinnedParts(Path folder) {
    this.folder = folder;
  }

  void read(BackupSource copy, PinnedSource pin) throws IOException {
    keptNanos = System.nanoTime() - KEEP_NANOS;
    LongStream.Builder ids = LongStream.builder();
    forEachWithParts(copy, pin, (_, object) -> ids.add(object.getUploadId()));
    expect(ids.build().toArray());
    if (uploadIds.length == 0) {
      return;
    }
    Uploads uploads = pin.snapshot().uploads();
    forEachWithParts(
        copy,
        pin,
        (bucket, object) ->
            fetchIfMissing(
                object.getUploadId(),
                () -> uploads.parts(bucket, object.getKey().toStringUtf8()).getPartsList()));
  }

  long progress() {
    return added;
  }

  void forget() {
    expect(new long[0]);
  }

  /** Takes over the ids of all the copy's uploads, and keeps what has been read of them. */
  void expect(long[] ids) {
    Arrays.sort(ids);
    numbers = Arrays.stream(ids).mapToInt(this::numberOf).toArray();
    uploadIds = ids;
  }

  void fetchIfMissing(long uploadId, Supplier<List<Part>> fetch) throws IOException {
    if (numberOf(uploadId) == 0) {
      List<Part> parts = fetch.get();
      spool = spool == null ? new PartSpool(folder) : spool;
      spool.add(++added, parts);
      numbers[Arrays.binarySearch(uploadIds, uploadId)] = added;
    }
  }

  List<Part> of(long uploadId) throws IOException {
    return requireNonNull(spool).partsOf(numberOf(uploadId));
  }

  private int numberOf(long uploadId) {
    int at = Arrays.binarySearch(uploadIds, uploadId);
    return at < 0 ? 0 : numbers[at];
  }

  private void forEachWithParts(
      BackupSource copy, PinnedSource pin, IOBiConsumer<String, ObjectRecord> action)
      throws IOException {
    for (int range = 0; range < copy.ranges(); range++) {
      copy.scan(
          range,
          run -> {
            if (System.nanoTime() - keptNanos >= KEEP_NANOS) {
              pin.keep();
              keptNanos = System.nanoTime();
            }
            for (ObjectRecord object : run.getObjectsList()) {
              if (object.getPartCount() > 0) {
                action.accept(run.getBucket(), object);
              }
            }
          });
    }
  }

  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }
}
