package quarry.meta.listenerstore.io;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A folder for the simulator and tests, which knows what a power cut could do to it. */
public final class MemoryFolder implements Folder {
  /** Told of every change before it is made, so that it can fail one. */
  public interface Faults {
    void beforeChange() throws IOException;

    /** In its place, before a file or the folder is synced. */
    default void beforeSync() throws IOException {
      beforeChange();
    }
  }

  /** Its bytes are replaced, never changed, so copies can share them. */
  private static final class File {
    volatile byte[] bytes;
    volatile int synced;

    File(byte[] bytes, int synced) {
      this.bytes = bytes;
      this.synced = synced;
    }
  }

  private final Map<String, File> files = new TreeMap<>();
  private final Map<String, File> durable = new TreeMap<>();
  private final List<Consumer<Map<String, File>>> unsynced = new ArrayList<>();
  private final Set<File> unclosed = ConcurrentHashMap.newKeySet();
  private volatile Faults faults = () -> {};
  private volatile long capacity = Long.MAX_VALUE;

  public void setFaults(Faults faults) {
    this.faults = faults;
  }

  /** Sets the size of the disk. */
  public void setCapacity(long bytes) {
    capacity = bytes;
  }

  /** Returns what a copy of the files would hold if it were made in one instant, and synced. */
  public synchronized MemoryFolder copy() {
    MemoryFolder copy = new MemoryFolder();
    files.forEach((name, file) -> copy.keep(name, file.bytes));
    return copy;
  }

  /**
   * Returns what a power cut might leave: any of the unsynced changes of names, and of each file's
   * unsynced bytes a part, torn anywhere.
   */
  public synchronized MemoryFolder crash(RandomGenerator random) {
    Map<String, File> names = new TreeMap<>(durable);
    unsynced.stream().filter(_ -> random.nextBoolean()).forEach(change -> change.accept(names));
    MemoryFolder left = new MemoryFolder();
    names.forEach((name, file) -> left.keep(name, torn(file, random)));
    return left;
  }

  public synchronized long usedBytes() {
    return files.values().stream().mapToLong(file -> file.bytes.length).sum();
  }

  public int openWriters() {
    return unclosed.size();
  }

  /** Inverts one bit of a file where it lies, so that open readers see it. */
  public synchronized void flipBit(String name, long bit) throws IOException {
    File file = find(name);
    byte[] bytes = file.bytes.clone();
    bytes[(int) (bit / Byte.SIZE)] ^= (byte) (1 << (bit % Byte.SIZE));
    file.bytes = bytes;
  }

  @Override
  public synchronized List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized Reader open(String name) throws IOException {
    File file = find(name);
    return new Reader() {
      private volatile boolean closed;

      @Override
      public void read(long offset, byte[] into, int length) throws IOException {
        byte[] bytes = file.bytes;
        if (closed) {
          throw new IllegalStateException(name + " is read after it was closed");
        }
        if (offset + length > bytes.length) {
          throw new EOFException("the file ends before byte " + (offset + length));
        }
        System.arraycopy(bytes, (int) offset, into, 0, length);
      }

      @Override
      public void close() {
        closed = true;
      }
    };
  }

  @Override
  public synchronized Writer create(String name) throws IOException {
    if (files.containsKey(name)) {
      throw new FileAlreadyExistsException(name);
    }
    File file = new File(new byte[0], 0);
    change(names -> names.put(name, file));
    unclosed.add(file);
    return new Writer() {
      @Override
      public void append(byte[] bytes, int length) throws IOException {
        faults.beforeChange();
        if (capacity != Long.MAX_VALUE && length > freeBytes()) {
          throw new IOException("No space left on device");
        }
        byte[] longer = Arrays.copyOf(file.bytes, file.bytes.length + length);
        System.arraycopy(bytes, 0, longer, file.bytes.length, length);
        synchronized (MemoryFolder.this) {
          file.bytes = longer;
        }
      }

      @Override
      public void sync() throws IOException {
        faults.beforeSync();
        synchronized (MemoryFolder.this) {
          file.synced = file.bytes.length;
        }
      }

      @Override
      public void close() {
        unclosed.remove(file);
      }
    };
  }

  @Override
  public synchronized byte[] read(String name) throws IOException {
    return find(name).bytes.clone();
  }

  @Override
  public synchronized void write(String name, byte[] contents) throws IOException {
    delete(name);
    try (Writer writer = create(name)) {
      writer.append(contents, contents.length);
      writer.sync();
    }
  }

  @Override
  public synchronized void rename(String from, String to) throws IOException {
    File file = find(from);
    change(
        names -> {
          names.remove(from);
          names.put(to, file);
        });
  }

  @Override
  public synchronized void link(String name, Folder target) throws IOException {
    File file = find(name);
    ((MemoryFolder) target).change(names -> names.put(name, file));
  }

  @Override
  public synchronized void delete(String name) throws IOException {
    change(names -> names.remove(name));
  }

  @Override
  public synchronized void sync() throws IOException {
    faults.beforeSync();
    unsynced.forEach(change -> change.accept(durable));
    unsynced.clear();
  }

  @Override
  public long freeBytes() {
    return capacity == Long.MAX_VALUE ? capacity : capacity - usedBytes();
  }

  private synchronized void change(Consumer<Map<String, File>> change) throws IOException {
    faults.beforeChange();
    change.accept(files);
    unsynced.add(change);
  }

  private void keep(String name, byte[] bytes) {
    File file = new File(bytes, bytes.length);
    files.put(name, file);
    durable.put(name, file);
  }

  private File find(String name) throws NoSuchFileException {
    File file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private static byte[] torn(File file, RandomGenerator random) {
    if (file.synced == file.bytes.length) {
      return file.bytes;
    }
    byte[] left = Arrays.copyOf(file.bytes, random.nextInt(file.synced, file.bytes.length + 1));
    int hole = random.nextInt(file.synced, left.length + 1);
    Arrays.fill(left, hole, random.nextInt(hole, left.length + 1), (byte) 0);
    return left;
  }
}
