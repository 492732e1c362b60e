package quarry.meta.namespace.store;

import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.protocol.rows.Words;

/**
 * Reads for a {@link BatchReader}, numbered from 0, in arrays that are used again. Each method
 * copies the slices that it is given, which must be valid: a bucket's name has no zero byte.
 */
public final class ReadBatch {
  /** What a read asks for. */
  public enum Kind {
    /** An object's record. */
    STAT,
    /** A page of a listing, without full records. */
    LIST,
    /** The value of any stored key. */
    ROW
  }

  // In the place of a list's most entries.
  private static final int STAT = -1;
  private static final int ROW = -2;

  /** Each read's stored key or prefix. A list's delimiter and starting name follow it. */
  private final ByteWriter terms = new ByteWriter(Words.SLACK);

  private final int[] keyAt;
  private final int[] keyLength;
  private final int[] nameOffset;
  private final int[] maxKeys;
  private final int[] delimiterLength;
  private final int[] startAfterLength;
  private int size;

  public ReadBatch(int capacity) {
    keyAt = new int[capacity];
    keyLength = new int[capacity];
    nameOffset = new int[capacity];
    maxKeys = new int[capacity];
    delimiterLength = new int[capacity];
    startAfterLength = new int[capacity];
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
    terms.clear();
  }

  /** Adds a stat, and returns its number. */
  public int addStat(byte[] source, int bucketAt, int bucketLength, int nameAt, int nameLength) {
    int at = terms.size();
    int offset = bucketLength + 2;
    byte[] bytes = terms.room(offset + nameLength + Words.SLACK);
    bytes[at] = Keys.OBJECT;
    System.arraycopy(source, bucketAt, bytes, at + 1, bucketLength);
    bytes[at + offset - 1] = 0;
    System.arraycopy(source, nameAt, bytes, at + offset, nameLength);
    terms.advance(offset + nameLength);
    return add(at, offset, STAT);
  }

  /** Adds a list of up to {@code most} entries, and returns its number. */
  public int addList(
      byte[] source, int bucketAt, int bucketLength, int prefixAt, int prefixLength, int most) {
    int read = addStat(source, bucketAt, bucketLength, prefixAt, prefixLength);
    maxKeys[read] = most;
    delimiterLength[read] = 0;
    startAfterLength[read] = 0;
    return read;
  }

  /** Gives the list that was just added a delimiter. Call it before {@link #setStartAfter}. */
  public void setDelimiter(byte[] source, int at, int length) {
    terms.raw(source, at, length).expect(Words.SLACK);
    delimiterLength[size - 1] = length;
  }

  /** Makes the list that was just added start after a name, unless the name is empty. */
  public void setStartAfter(byte[] source, int at, int length) {
    terms.raw(source, at, length).expect(Words.SLACK);
    startAfterLength[size - 1] = length;
  }

  /** Adds a lookup of a stored key, and returns its number. */
  public int addRow(byte[] source, int at, int length) {
    terms.raw(source, at, length).expect(Words.SLACK);
    return add(terms.size() - length, 0, ROW);
  }

  public Kind kind(int read) {
    return maxKeys[read] >= 0 ? Kind.LIST : maxKeys[read] == STAT ? Kind.STAT : Kind.ROW;
  }

  /** The array in which the positions below lie. It has {@link Words#SLACK}. */
  public byte[] bytes() {
    return terms.array();
  }

  /** Where a read's stored key starts, or a list's stored prefix. */
  public int keyAt(int read) {
    return keyAt[read];
  }

  public int keyLength(int read) {
    return keyLength[read];
  }

  /** See {@link Keys#nameOffset}. The bucket's name starts at 1, and is shorter by 2. */
  public int nameOffset(int read) {
    return nameOffset[read];
  }

  public int maxKeys(int list) {
    return maxKeys[list];
  }

  public int delimiterAt(int list) {
    return keyAt[list] + keyLength[list];
  }

  public int delimiterLength(int list) {
    return delimiterLength[list];
  }

  public int startAfterAt(int list) {
    return delimiterAt(list) + delimiterLength[list];
  }

  public int startAfterLength(int list) {
    return startAfterLength[list];
  }

  /** Appends the stored key of the bucket that a stat or a list names. */
  public ByteWriter writeBucketKey(int read, ByteWriter out) {
    return out.u8(Keys.BUCKET).raw(bytes(), keyAt[read] + 1, nameOffset[read] - 2);
  }

  private int add(int at, int offset, int kind) {
    keyAt[size] = at;
    keyLength[size] = terms.size() - at;
    nameOffset[size] = offset;
    maxKeys[size] = kind;
    return size++;
  }
}
