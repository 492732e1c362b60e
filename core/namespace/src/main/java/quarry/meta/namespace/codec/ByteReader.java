package quarry.meta.namespace.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Bad input gives a {@link MalformedException}. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, bytes.length);
  }

  public ByteReader(byte[] bytes, int length) {
    this.bytes = bytes;
    this.end = length;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  public int u8() {
    return bytes[skip(1)] & 0xFF;
  }

  public long fixed64() {
    return (long) ByteWriter.LONG.get(bytes, skip(Long.BYTES));
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("a varint is too long");
  }

  /** Copies a varint as it is, which is much faster than reading it and writing it again. */
  public void copyVarint(ByteWriter out) {
    if (bytes.length - position >= Long.BYTES) {
      long word = (long) ByteWriter.LONG.get(bytes, position);
      long lastBytes = ~word & 0x8080_8080_8080_8080L;
      if (lastBytes != 0) {
        int length = Long.numberOfLeadingZeros(lastBytes) / Byte.SIZE + 1;
        skip(length);
        ByteWriter.LONG.set(out.room(Long.BYTES), out.size(), word);
        out.advance(length);
        return;
      }
    }
    out.varint(varint());
  }

  /** Reads the number of bytes or items that follow, which cannot exceed the bytes left. */
  public int count() {
    long count = varint();
    if (count < 0 || count > remaining()) {
      throw new MalformedException("a length runs past the end");
    }
    return (int) count;
  }

  /** Steps over {@code length} bytes and returns the offset of the first. */
  public int skip(int length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedException("the data ends early");
    }
    position += length;
    return position - length;
  }

  public byte[] raw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, position);
  }

  public String text() {
    int length = count();
    return new String(bytes, skip(length), length, UTF_8);
  }

  /** Copies the next bytes to the end of an array. */
  void fill(byte[] target, int from) {
    System.arraycopy(bytes, skip(target.length - from), target, from, target.length - from);
  }

  /** Reads a leading format number, and refuses any that is not {@code known}. */
  public int expectFormat(String what, int... known) {
    int format = u8();
    for (int each : known) {
      if (format == each) {
        return format;
      }
    }
    throw new MalformedException(
        what + " has format " + format + ", but this version reads only " + Arrays.toString(known));
  }
}
