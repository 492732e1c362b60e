package quarry.meta.namespace.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/**
 * Format level 1 cannot log a session's owner, so there the id carries a hash of its name, which
 * every later leader can check. To release 0.1.0 it is a number like any other.
 */
final class SessionIds {
  private static final long MARKED = 1L << 62;
  private static final int SERIAL_BITS = 42;
  private static final long SERIAL_MASK = (1L << SERIAL_BITS) - 1;

  private SessionIds() {}

  /** A serial number with no room for the hash stays as it is. */
  static long naming(String owner, long serial) {
    return owner.isEmpty() || serial > SERIAL_MASK ? serial : markOf(owner) | serial;
  }

  static boolean mayBelongTo(String sender, long id) {
    return id < MARKED || (id & ~SERIAL_MASK) == markOf(sender);
  }

  private static long markOf(String owner) {
    CRC32C hash = new CRC32C();
    hash.update(owner.getBytes(UTF_8));
    return MARKED | ((hash.getValue() << SERIAL_BITS) & (MARKED - 1));
  }
}
