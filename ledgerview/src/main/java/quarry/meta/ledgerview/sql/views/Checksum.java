package quarry.meta.ledgerview.sql.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.List;
import java.util.zip.CRC32C;
import quarry.meta.ledgerview.mirror.ViewRow;

/**
 * A checksum of a generation of totals: its index, and each amount times a hash of its row's key
 * and its column, all added up. It is linear, so a commit updates it from the changes alone. It
 * shows rows that were edited, lost, or taken from another moment than their index. In a table with
 * a row per object, each row adds a hash of all its cells. Part of the format.
 *
 * <p>The sum is taken modulo a prime that is larger than any hash. So no flipped bit of an amount,
 * however long, leaves it unchanged. Up to format 4 it was taken modulo 2^62, which drops an
 * amount's higher bits. A stored value tells which it is: those <i>outdated</i> ones are below
 * {@link #BASE}, and the others are not.
 */
public final class Checksum {
  public static final long BASE = 1L << 62;

  /** Small enough that the database can add two remainders without overflow. */
  static final long PRIME = BASE - 57;

  /** Any odd number that no row's hash equals. */
  private static final BigInteger INDEX_WEIGHT = BigInteger.valueOf(0x9E3779B97F4A7C15L);

  private final CRC32C hash = new CRC32C();
  private BigInteger sum;
  private boolean hasHighBits;

  /** Starts with no rows, at an index, or as a change that moves the index by so much. */
  public Checksum(long index) {
    sum = BigInteger.valueOf(index).multiply(INDEX_WEIGHT);
  }

  public static boolean isOutdated(long stored) {
    return stored < BASE;
  }

  /** Adds a row of totals, or a change to one. */
  public void add(ViewRow row) {
    hashCells(row.key());
    for (Object cell : row.values()) {
      hash.update(0xFF);
      if (cell instanceof Number) {
        BigInteger amount = ViewRow.widen(cell);
        hasHighBits |= amount.bitLength() > Long.numberOfTrailingZeros(BASE);
        sum = sum.add(amount.multiply(BigInteger.valueOf(2 * hash.getValue() + 1)));
      }
    }
  }

  /** Adds a row of a table with a row per object, or with a sign of -1 takes it away. */
  void addObject(ViewRow row, int sign) {
    hashCells(row.cells());
    sum = sum.add(BigInteger.valueOf(sign * (2 * hash.getValue() + 1)));
  }

  private void hashCells(List<Object> cells) {
    hash.reset();
    for (Object cell : cells) {
      hash.update(cell.toString().getBytes(UTF_8));
      hash.update(0xFF); // Not a byte of UTF-8.
    }
  }

  /** What is stored. */
  public long value() {
    return BASE + sum.mod(BigInteger.valueOf(PRIME)).longValue();
  }

  /** What format 4 stored. */
  public long outdatedValue() {
    return Math.floorMod(sum.longValue(), BASE);
  }

  /** Whether a stored value, of either kind, is of these rows. */
  public boolean matches(long stored) {
    return stored == (isOutdated(stored) ? outdatedValue() : value());
  }

  /** For a change: what it makes of a stored value, which keeps its kind. */
  public long addedTo(long stored) {
    return isOutdated(stored)
        ? Math.floorMod(stored + outdatedValue(), BASE)
        : BASE + (stored - BASE + (value() - BASE)) % PRIME;
  }

  /** Whether some amount has bits that an outdated checksum says nothing about. */
  boolean hasHighBits() {
    return hasHighBits;
  }

  boolean isEmpty() {
    return sum.signum() == 0;
  }
}
