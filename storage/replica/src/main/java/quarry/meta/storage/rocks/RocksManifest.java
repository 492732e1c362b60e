package quarry.meta.storage.rocks;

import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.meta.files.Presence;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;

/**
 * The MANIFEST of a closed store, in which RocksDB logs each change to its set of tables. Any
 * prefix of its records describes a state that the store once had. It is read one {@link
 * ManifestBlock} at a time, since those of earlier releases can be larger than the heap.
 */
public final class RocksManifest {
  /** One sync may cover the records of an ingestion, a flush and two compactions. */
  private static final int MAX_DROPPED_RECORDS = 8;

  static final String CURRENT = "CURRENT";
  private static final String NAME = "MANIFEST-[0-9]+";

  private final Path file;

  /** An earlier copy, which is read in the place of the file's first bytes. */
  private final @Nullable Path head;

  private final boolean mends;
  private final Deque<Long> lastEnds = new ArrayDeque<>();
  private boolean isMended;

  /** Where RocksDB's own reader would go wrong without a word, or -1. */
  private long misleadsAt = -1;

  public RocksManifest(Path store) throws IOException {
    this(fileIn(store), /* mends= */ false);
  }

  /** Returns the store's {@link SpareManifest}, if it has one. */
  public static Optional<RocksManifest> spareOf(Path store) throws IOException {
    Path spare = store.resolve(SpareManifest.FOLDER);
    return Presence.exists(spare.resolve(CURRENT))
        ? Optional.of(new RocksManifest(spare))
        : Optional.empty();
  }

  private RocksManifest(Path file, boolean mends) throws IOException {
    this(file, /* head= */ null, mends);
  }

  private RocksManifest(Path file, @Nullable Path head, boolean mends) throws IOException {
    this.file = file;
    this.head = head;
    this.mends = mends;
    StoreFolder.requireFile(file);
    try (InputStream in = open()) {
      walk(in);
    }
  }

  /** Reads from a file only what has been appended since a copy was made of it. */
  static RocksManifest continuing(Path copy, Path file) throws IOException {
    return new RocksManifest(file, copy, /* mends= */ false);
  }

  private InputStream open() throws IOException {
    InputStream rest = Files.newInputStream(file);
    try {
      if (head == null) {
        return rest;
      }
      rest.skipNBytes(Files.size(head));
      return new SequenceInputStream(Files.newInputStream(head), rest);
    } catch (IOException e) {
      rest.close();
      throw e;
    }
  }

  /**
   * Mends, as it reads, each record whose checksum shows one flipped bit, and does without {@code
   * CURRENT} if there is only one manifest. Empty if neither was needed.
   */
  public static Optional<RocksManifest> mended(Path store) throws IOException {
    try {
      return Optional.of(new RocksManifest(fileIn(store), /* mends= */ true))
          .filter(manifest -> manifest.isMended);
    } catch (IOException unnamed) {
      String[] names = store.toFile().list((_, name) -> name.matches(NAME));
      return names == null || names.length != 1
          ? Optional.empty()
          : Optional.of(new RocksManifest(store.resolve(names[0]), /* mends= */ true));
    }
  }

  static Path fileIn(Path store) throws IOException {
    Path current = store.resolve(CURRENT);
    StoreFolder.requireFile(current);
    String name = Files.readString(current, StandardCharsets.ISO_8859_1).strip();
    if (!name.matches(NAME)) {
      throw new DamagedDataException(current + " names no manifest");
    }
    return store.resolve(name);
  }

  /** Reads up to the first fragment that is not whole. */
  private void walk(InputStream in) throws IOException {
    for (long start = 0; ; start += ManifestBlock.BYTES) {
      long blockStart = start;
      ManifestBlock block = next(in);
      int stop = block.walk(end -> noteRecordEnd(blockStart + end));
      if (stop < ManifestBlock.BYTES) {
        boolean isGap = block.isPadding(stop) && !(block.isZeroAfterHeader(stop) && isZero(in));
        misleadsAt = isGap || block.hasForeignType(stop) ? start + stop : -1;
        return;
      }
    }
  }

  private void noteRecordEnd(long end) {
    lastEnds.addFirst(end);
    if (lastEnds.size() > 1 + MAX_DROPPED_RECORDS) {
      lastEnds.removeLast();
    }
  }

  private ManifestBlock next(InputStream in) throws IOException {
    ManifestBlock block = new ManifestBlock(in.readNBytes(ManifestBlock.BYTES));
    isMended |= mends && block.mend();
    return block;
  }

  private static boolean isZero(InputStream rest) throws IOException {
    ManifestBlock block;
    do {
      block = new ManifestBlock(rest.readNBytes(ManifestBlock.BYTES));
    } while (block.bytes().length > 0 && block.isZero());
    return block.isZero();
  }

  /**
   * The offsets at which a repair may cut it, the latest first: the ends of the last few records
   * before the first that is not whole.
   */
  public List<Long> lastRecordEnds() {
    return List.copyOf(lastEnds);
  }

  /** Whether it ends with a whole record. */
  public boolean isWhole() throws IOException {
    return lastEnds.contains(Files.size(file));
  }

  /**
   * Refuses damage that RocksDB would not report. Its reader skips from zeros to the next block,
   * and so loses a table in the middle of the store. It spins at a type that only recycled logs
   * have.
   */
  void requireNoSilentDamage() throws DamagedDataException {
    if (misleadsAt >= 0) {
      throw new DamagedDataException(file + " is damaged at byte " + misleadsAt);
    }
  }

  /** Durably makes its first bytes the manifest of a folder, which may be its own. */
  public void copyUpTo(long end, Path folder, Disk disk) throws IOException {
    Path copy = folder.resolve(file.getFileName());
    try (InputStream in = open()) {
      disk.replace(
          copy,
          Disk.temporaryOf(copy),
          out -> {
            for (long left = end; left > 0; left -= ManifestBlock.BYTES) {
              out.write(next(in).bytes(), 0, (int) Math.min(left, ManifestBlock.BYTES));
            }
            return end;
          });
    }
    disk.replace(
        folder.resolve(CURRENT), StandardCharsets.ISO_8859_1.encode(file.getFileName() + "\n"));
  }
}
