package quarry.meta.listenerstore.io;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** One flat folder of files that are written once. Thread-safe. */
public interface Folder {
  /** An open file. Offsets and lengths are whole pages. It outlives the deletion of its name. */
  interface Reader extends AutoCloseable {
    /**
     * Waits for the bytes.
     *
     * @throws EOFException if the file ends before them
     */
    void read(long offset, byte[] into, int length) throws IOException;

    @Override
    void close();
  }

  /** A new file, written in whole pages. */
  interface Writer extends AutoCloseable {
    void append(byte[] bytes, int length) throws IOException;

    /** Makes the contents durable, but not the name. */
    void sync() throws IOException;

    @Override
    void close();
  }

  /** Returns the names, in order. */
  List<String> list() throws IOException;

  /** Throws {@link NoSuchFileException} if there is none. */
  Reader open(String name) throws IOException;

  Writer create(String name) throws IOException;

  /** Reads a whole file. Throws {@link NoSuchFileException} if there is none. */
  byte[] read(String name) throws IOException;

  /** Makes or replaces a whole file. Its contents are then durable, but not its name. */
  void write(String name, byte[] contents) throws IOException;

  /** Replaces any file of the new name in one step. */
  void rename(String from, String to) throws IOException;

  /** Gives a file the same name in another folder of the same kind, without copying it. */
  void link(String name, Folder target) throws IOException;

  /** Deletes a file if it exists. */
  void delete(String name) throws IOException;

  /** Makes every creation, rename, link and deletion so far durable. */
  void sync() throws IOException;

  /** Returns how much more may be written. */
  long freeBytes() throws IOException;
}
