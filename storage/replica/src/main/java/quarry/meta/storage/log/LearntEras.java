package quarry.meta.storage.log;

import static quarry.meta.protocol.LogPosition.UNKNOWN;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.files.Presence;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.ErasByHash;

/**
 * The eras of segments that were written before their membership was known, so that each can be
 * proved without its neighbours. An entry's hash covers all before it, so the era of a hash is the
 * same in every log, and never goes stale. Only an earlier release causes such segments, so the
 * file stays small. Its loss costs only their changes. Thread-safe.
 */
final class LearntEras {
  private static final Logger LOG = LoggerFactory.getLogger(LearntEras.class);
  private static final StoredFile<ErasByHash> FORMAT =
      new StoredFile<>("QERA", ErasByHash.parser());

  private final Disk disk;
  private final Path folder;
  private final Path file;
  private final Map<Long, Long> byHash = new ConcurrentHashMap<>();

  LearntEras(Disk disk, Path coldFolder) {
    this.disk = disk;
    this.folder = coldFolder;
    this.file = coldFolder.resolve("eras");
    try {
      if (Presence.exists(file)) {
        byHash.putAll(FORMAT.readForRescue(file).getErasMap());
      }
    } catch (IOException e) {
      LOG.warn("Some of the cold log may be withheld from the change stream: {}", e.toString());
    }
  }

  long eraOf(long hash) {
    return byHash.getOrDefault(hash, UNKNOWN);
  }

  /** Returns whether it is news, which {@link #store} must then keep. */
  boolean learn(long hash, long era) {
    return era != UNKNOWN && byHash.putIfAbsent(hash, era) == null;
  }

  /** Waits for the disk. One thread. */
  void store() {
    try {
      disk.requireInPlace();
      if (Files.notExists(folder)) {
        disk.createFolder(folder);
      }
      FORMAT.write(disk, file, ErasByHash.newBuilder().putAllEras(byHash).build());
    } catch (IOException e) {
      LOG.warn("Cannot keep the log's eras for the change stream: {}", e.toString());
    }
  }
}
