package quarry.meta.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.UnsafeByteOperations;
import quarry.meta.protocol.rows.Words;

/**
 * Walks protobuf fields in an array that has {@link Words#SLACK} after them, and copies nothing. It
 * never throws: at anything malformed or unusual it stops, and is no longer sound.
 */
final class FieldScanner {
  private final Ascii ascii = new Ascii();
  private byte[] bytes = {};
  private int position;
  private int end;
  private int textAt;
  private boolean isSound;

  void setArray(byte[] source) {
    bytes = source;
  }

  FieldScanner reset(int from, int to) {
    position = from;
    end = to;
    isSound = true;
    return this;
  }

  boolean hasMore() {
    return position < end && isSound;
  }

  /** Whether all that was read can be believed. A number may have run past the end. */
  boolean isSound() {
    return isSound && position == end;
  }

  void require(boolean condition) {
    isSound &= condition;
  }

  /** Reads a tag of one or two bytes. A longer one gives a negative number. */
  int tag() {
    int first = bytes[position++];
    return first >= 0 ? first : (first & 0x7F) | bytes[position++] << 7;
  }

  /** Takes up to nine bytes, which hold any number that is not negative. */
  long varint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    isSound = false;
    return 0;
  }

  long fixed64() {
    position += Long.BYTES;
    return Words.get(bytes, position - Long.BYTES);
  }

  /** Narrows the scanner to a nested message. Pass the result to {@link #leaveMessage}. */
  int enterMessage() {
    int outerEnd = end;
    int length = length(Integer.MAX_VALUE);
    end = position + length;
    return outerEnd;
  }

  void leaveMessage(int outerEnd) {
    require(position == end);
    end = outerEnd;
  }

  /** Steps over a field of bytes, and returns its length. */
  int bytes(int maxLength) {
    int length = length(maxLength);
    textAt = position;
    position += length;
    return length;
  }

  /** As {@link #bytes}, for valid UTF-8. */
  int utf8(int maxLength) {
    int length = bytes(maxLength);
    if (length == 0) {
      return 0;
    }
    long bits = 0;
    int at = textAt;
    for (; at + Long.BYTES <= position; at += Long.BYTES) {
      bits |= Words.get(bytes, at);
    }
    bits |= Words.first(Words.get(bytes, at), position - at);
    if ((bits & Words.TOPS) != 0) {
      require(UnsafeByteOperations.unsafeWrap(bytes, textAt, length).isValidUtf8());
    }
    return length;
  }

  /** As {@link #bytes}, for printable ASCII. */
  int label(int maxLength) {
    int length = bytes(maxLength);
    for (int at = textAt; at < position; at++) {
      require(bytes[at] >= ' ' && bytes[at] <= '~');
    }
    return length;
  }

  /** Whether some bytes are sure to be a bucket's name: it has no dot, so few rules apply. */
  boolean isSimpleBucket(int at, int length) {
    long others = 0;
    for (int done = 0; done < length; done += Long.BYTES) {
      long word = Words.get(bytes, at + done);
      long low = word & ~Words.TOPS;
      long allowed =
          Words.within(low, 'a', 'z') | Words.within(low, '0', '9') | Words.within(low, '-', '-');
      others |= Words.first(word | ~allowed, Math.min(Long.BYTES, length - done));
    }
    return length >= FieldRules.MIN_BUCKET_LENGTH
        && (others & Words.TOPS) == 0
        && bytes[at] != '-'
        && bytes[at + length - 1] != '-';
  }

  /** Where the last field of bytes began. */
  int textAt() {
    return textAt;
  }

  /** Shows bytes as one character each, until the next call. */
  CharSequence ascii(int at, int length) {
    ascii.at = at;
    ascii.length = length;
    return ascii;
  }

  private int length(int maxLength) {
    long length = varint();
    require(length <= Math.min(maxLength, end - position));
    return isSound ? (int) length : 0;
  }

  private final class Ascii implements CharSequence {
    int at;
    int length;

    @Override
    public int length() {
      return length;
    }

    @Override
    public char charAt(int index) {
      return (char) (bytes[at + index] & 0xFF);
    }

    @Override
    public CharSequence subSequence(int from, int to) {
      return toString().substring(from, to);
    }

    @Override
    public String toString() {
      return new String(bytes, at, length, ISO_8859_1);
    }
  }
}
