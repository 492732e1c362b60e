package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * As much of a file as can be read, for a rescue.
 *
 * @param bytes holds no zeros where it is unreadable, since those would pass for a torn write
 * @param unreadable the offsets of the pages that failed every try
 */
record PatientRead(ByteBuffer bytes, List<Integer> unreadable) {
  private static final int PAGE_BYTES = 4096;
  private static final int TRIES = 4;

  /** Reads a range of the file. */
  interface Source {
    ByteBuffer read(int offset, int length) throws IOException;
  }

  /** A file that cannot be opened says nothing of its sectors, so that is thrown. */
  static PatientRead of(Source file, int size, Duration pause) throws IOException {
    ByteBuffer whole = tryRead(file, 0, size);
    if (whole != null) {
      return new PatientRead(whole, List.of());
    }
    byte[] bytes = new byte[size];
    Arrays.fill(bytes, (byte) -1);
    List<Integer> left =
        IntStream.iterate(0, at -> at < size, at -> at + PAGE_BYTES).boxed().toList();
    for (int tries = 1; tries < TRIES && !left.isEmpty(); tries++) {
      LockSupport.parkNanos(pause.toNanos());
      List<Integer> failed = new ArrayList<>();
      for (int at : left) {
        ByteBuffer page = tryRead(file, at, Math.min(PAGE_BYTES, size - at));
        if (page == null) {
          failed.add(at);
        } else {
          page.get(bytes, at, page.remaining());
        }
      }
      left = failed;
    }
    return new PatientRead(ByteBuffer.wrap(bytes), left);
  }

  boolean isWholeFrom(int offset) {
    return unreadable.stream().allMatch(page -> page + PAGE_BYTES <= offset);
  }

  private static @Nullable ByteBuffer tryRead(Source file, int offset, int length)
      throws IOException {
    try {
      return file.read(offset, length);
    } catch (IOException e) {
      if (e instanceof FileSystemException || Thread.currentThread().isInterrupted()) {
        throw e;
      }
      return null;
    }
  }
}
