package quarry.meta.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.ClockReference;
import quarry.meta.storage.format.StoredClockReference;

/**
 * A voter's {@link ClockReference}, on tmpfs. Linux's monotonic clock runs from the machine's
 * start, so the next process can tell from it how long the voter was down. For one thread at a
 * time.
 */
public final class ClockFile {
  private static final StoredFile<StoredClockReference> FORMAT =
      new StoredFile<>("QCLK", StoredClockReference.parser());

  /** The folder may hold another log by now, so any running voter's reference must outrank it. */
  private static final long LOWEST_ENTRY_NUMBER = 1;

  private final Path file;
  private final long place;

  public ClockFile(Disk disk, StorageOptions options) throws IOException {
    this.file = options.clockFile();
    this.place =
        Hashing.xxh3_64().hashCharsToLong(disk.bootId() + options.folder().toAbsolutePath());
  }

  /** Null if it is missing, unreadable, or from before the machine's last start. */
  public @Nullable ClockReference read() {
    try {
      StoredClockReference stored = FORMAT.read(file);
      return stored.getPlace() != place
          ? null
          : new ClockReference(
              LOWEST_ENTRY_NUMBER,
              stored.getEntryMs(),
              stored.getBaselineMs(),
              stored.getMillis(),
              stored.getNanos());
    } catch (IOException provesNothing) {
      return null;
    }
  }

  public void write(ClockReference reference) throws IOException {
    StoredClockReference stored =
        StoredClockReference.newBuilder()
            .setPlace(place)
            .setEntryMs(reference.entryMs())
            .setBaselineMs(reference.baselineMs())
            .setMillis(reference.millis())
            .setNanos(reference.nanos())
            .build();
    Files.move(
        Files.write(Disk.temporaryOf(file), FORMAT.encode(stored).array()), file, ATOMIC_MOVE);
  }
}
