package quarry.meta.storage.rocks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;

/**
 * The MANIFEST of a closed store, in which RocksDB logs each change to its set of tables. Any
 * prefix of its records describes a state that the store once had. Only their framing is read,
 * which RocksDB's {@code db/log_format.h} defines.
 */
public final class RocksManifest {
  private static final String CURRENT = "CURRENT";
  private static final String NAME = "MANIFEST-[0-9]+";
  private static final int BLOCK_BYTES = 32 << 10;

  /** A masked CRC32C, two bytes of length, and the type. */
  private static final int HEADER_BYTES = 7;

  private static final int CHECKSUM_MASK = 0xa282ead8;

  // The types of fragment that end a record.
  private static final byte FULL = 1;
  private static final byte LAST = 4;

  private final String name;
  private final byte[] bytes;

  public RocksManifest(Path store) throws IOException {
    this(store, currentIn(store));
  }

  private RocksManifest(Path store, String name) throws IOException {
    this.name = name;
    this.bytes = read(store.resolve(name));
  }

  /**
   * Mends, in memory, each record whose checksum shows one flipped bit, and does without {@code
   * CURRENT} if there is only one manifest. Empty if neither was needed.
   */
  public static Optional<RocksManifest> mended(Path store) throws IOException {
    RocksManifest manifest;
    boolean isMended = false;
    try {
      manifest = new RocksManifest(store);
    } catch (IOException unnamed) {
      String[] names = store.toFile().list((_, name) -> name.matches(NAME));
      if (names == null || names.length != 1) {
        return Optional.empty();
      }
      manifest = new RocksManifest(store, names[0]);
      isMended = true;
    }
    while (manifest.mendFragment(manifest.walk(_ -> {}))) {
      isMended = true;
    }
    return isMended ? Optional.of(manifest) : Optional.empty();
  }

  private boolean mendFragment(int at) {
    int to = at + HEADER_BYTES > bytes.length ? at : Math.min(bytes.length, endOf(at));
    for (int i = at; i < to; i++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        bytes[i] ^= (byte) (1 << bit);
        if (isIntact(at)) {
          return true;
        }
        bytes[i] ^= (byte) (1 << bit);
      }
    }
    return false;
  }

  private static String currentIn(Path store) throws IOException {
    String name = new String(read(store.resolve(CURRENT)), StandardCharsets.ISO_8859_1).strip();
    if (!name.matches(NAME)) {
      throw new DamagedDataException(store.resolve(CURRENT) + " names no manifest");
    }
    return name;
  }

  private static byte[] read(Path file) throws IOException {
    StoreFolder.requireFile(file);
    return Files.readAllBytes(file);
  }

  /** The offsets at which its records end, up to the first that is not whole. */
  public List<Integer> recordEnds() {
    List<Integer> ends = new ArrayList<>();
    walk(ends::add);
    return ends;
  }

  /** Whether it ends with a whole record. */
  public boolean isWhole() {
    return recordEnds().contains(bytes.length);
  }

  /** RocksDB's reader never gets past a type that only its recycled logs have, and spins. */
  void requireKnownTypes(Path store) throws DamagedDataException {
    int typeAt = walk(_ -> {}) + HEADER_BYTES - 1;
    if (typeAt < bytes.length && Byte.toUnsignedInt(bytes[typeAt]) > LAST) {
      throw new DamagedDataException(store.resolve(name) + " is damaged at byte " + typeAt);
    }
  }

  /** Returns the offset after the last fragment that is whole. */
  private int walk(IntConsumer onRecordEnd) {
    int at = 0;
    while (at + HEADER_BYTES <= bytes.length && isIntact(at)) {
      int typeAt = at + HEADER_BYTES - 1;
      int end = endOf(at);
      if (bytes[typeAt] == FULL || bytes[typeAt] == LAST) {
        onRecordEnd.accept(end);
      }
      int restOfBlock = Math.floorMod(-end, BLOCK_BYTES);
      at = restOfBlock < HEADER_BYTES ? end + restOfBlock : end;
    }
    return at;
  }

  private boolean isIntact(int at) {
    int typeAt = at + HEADER_BYTES - 1;
    int end = endOf(at);
    return end <= bytes.length
        && view().getInt(at) == maskedChecksum(view().slice(typeAt, end - typeAt));
  }

  private int endOf(int at) {
    return at + HEADER_BYTES + Short.toUnsignedInt(view().getShort(at + Integer.BYTES));
  }

  private ByteBuffer view() {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int maskedChecksum(ByteBuffer fragment) {
    return Integer.rotateRight(StoredFile.checksum(fragment), 15) + CHECKSUM_MASK;
  }

  /** Durably makes its first bytes the manifest of another folder. */
  public void copyUpTo(int end, Path folder, Disk disk) throws IOException {
    disk.replace(folder.resolve(name), ByteBuffer.wrap(bytes, 0, end));
    disk.replace(folder.resolve(CURRENT), StandardCharsets.ISO_8859_1.encode(name + "\n"));
  }
}
