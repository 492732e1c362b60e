package quarry.meta.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The format of every small file: four bytes of magic, a version, a protobuf message, and a CRC32C
 * of all that. The checksum is judged first, so damage is never mistaken for a newer version.
 */
public final class StoredFile<M extends MessageLite> {
  private static final int FRAME_BYTES = 3 * Integer.BYTES;

  /** The largest such file is a manifest, at about 40 bytes for each file of a checkpoint. */
  private static final int MAX_BYTES = 16 << 20;

  private static final int MAX_MENDED_BYTES = 512;

  private final int magic;
  private final int version;
  private final Parser<M> parser;

  /** Describes one kind of file, by four ASCII letters of its own, that has only version 1. */
  public StoredFile(String magic, Parser<M> parser) {
    this(magic, parser, 1);
  }

  /** Describes a kind of file that is written in this version, and read in any up to it. */
  public StoredFile(String magic, Parser<M> parser, int version) {
    this.version = version;
    this.magic = ByteBuffer.wrap(magic.getBytes(StandardCharsets.US_ASCII)).getInt();
    this.parser = parser;
  }

  /** Replaces the file atomically and durably. */
  public void write(Disk disk, Path file, M message) throws IOException {
    disk.replace(file, encode(message));
  }

  /** Reads a file that should exist; a missing one is damage. */
  public M read(Path file) throws IOException {
    if (Files.notExists(file)) {
      throw new DamagedDataException(file + " is missing");
    }
    if (Files.size(file) > MAX_BYTES) {
      throw new DamagedDataException(file + " is far too long");
    }
    return decode(ByteBuffer.wrap(Files.readAllBytes(file)), file.toString());
  }

  /**
   * As {@link #read}, but mends one flipped bit of a tiny file, which its checksum identifies. A
   * file that opens and cannot be read counts as damaged, so discard nothing on this verdict.
   */
  public M readForRescue(Path file) throws IOException {
    try {
      return read(file);
    } catch (DamagedDataException damage) {
      if (Files.notExists(file) || Files.size(file) > MAX_MENDED_BYTES) {
        throw damage;
      }
      byte[] stored = Files.readAllBytes(file);
      for (int bit = 0; bit < Byte.SIZE * stored.length; bit++) {
        byte[] mended = stored.clone();
        mended[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        try {
          return decode(ByteBuffer.wrap(mended), file.toString());
        } catch (DamagedDataException _) {
          // It was not this bit.
        }
      }
      throw damage;
    } catch (FileSystemException | UnusableFolderException e) {
      throw e;
    } catch (IOException e) {
      throw new DamagedDataException(file + " cannot be read: " + e.getMessage(), e);
    }
  }

  public ByteBuffer encode(M message) {
    ByteBuffer bytes = ByteBuffer.allocate(FRAME_BYTES + message.getSerializedSize());
    bytes.putInt(magic).putInt(version).put(message.toByteArray());
    return bytes.putInt(checksum(bytes.slice(0, bytes.position()))).flip();
  }

  /** Decodes the buffer from zero to its limit; {@code name} is for messages. */
  public M decode(ByteBuffer bytes, String name) throws IOException {
    int end = bytes.limit() - Integer.BYTES;
    if (bytes.limit() < FRAME_BYTES
        || bytes.getInt(0) != magic
        || bytes.getInt(end) != checksum(bytes.slice(0, end))) {
      throw new DamagedDataException(name + " fails its checksum");
    }
    int found = bytes.getInt(Integer.BYTES);
    if (found < 1 || found > version) {
      throw new UnusableFolderException(
          "%s has format version %d, but this release reads only up to version %d"
              .formatted(name, found, version));
    }
    try {
      return parser.parseFrom(bytes.slice(2 * Integer.BYTES, bytes.limit() - FRAME_BYTES));
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedDataException(name + " cannot be parsed", e);
    }
  }

  /** The CRC32C of what remains in a buffer, which is consumed. */
  public static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
