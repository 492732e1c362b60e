package quarry.meta.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import quarry.meta.protocol.wire.UsageColumns;

/** Unpacks {@link UsageColumns}. */
public final class UsageReader {
  /** Receives the objects in order. */
  @FunctionalInterface
  public interface Objects {
    void accept(String bucket, ByteString key, long size, String storageClass);
  }

  private UsageReader() {}

  /**
   * Returns how many objects there were.
   *
   * @throws RuntimeException if the columns contradict each other
   */
  public static int read(UsageColumns columns, Objects objects) {
    ByteBuffer tails = columns.getTails().asReadOnlyByteBuffer();
    String[] classes = columns.getClassNamesList().toArray(String[]::new);
    byte[] position = new byte[0];
    int length = 0;
    String bucket = "";
    int keyOffset = Integer.MAX_VALUE;
    for (int i = 0; i < columns.getSizesCount(); i++) {
      int shared = columns.getSharedLengths(i);
      int tail = columns.getTailLengths(i);
      require(shared >= 0 && shared <= length && tail >= 0 && tail <= tails.remaining());
      length = shared + tail;
      position = length <= position.length ? position : Arrays.copyOf(position, 2 * length);
      tails.get(position, shared, tail);
      if (shared < keyOffset) {
        keyOffset = endOfBucket(position, length) + 1;
        bucket = new String(position, 0, keyOffset - 1, UTF_8);
      }
      ByteString key = ByteString.copyFrom(position, keyOffset, length - keyOffset);
      objects.accept(bucket, key, columns.getSizes(i), classes[columns.getClassNumbers(i)]);
    }
    require(!tails.hasRemaining());
    return columns.getSizesCount();
  }

  private static int endOfBucket(byte[] position, int length) {
    int end = 0;
    while (end < length && position[end] != 0) {
      end++;
    }
    require(end < length);
    return end;
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new IllegalArgumentException("a page's usage columns are malformed");
    }
  }
}
