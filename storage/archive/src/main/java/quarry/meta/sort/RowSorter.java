package quarry.meta.sort;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of rows in bounded memory, by an external merge sort, and leaves one for each
 * key. Its files have no names, so even a kill leaves nothing behind. For one thread.
 */
public final class RowSorter implements Closeable {
  /** One buffer is filled while another is sorted and written. */
  public static final long BUFFER_BYTES = 96 << 20;

  /** This many runs of one size are merged into one, which bounds open files and their buffers. */
  private static final int FAN_IN = 64;

  private static final byte[] FIRST_KEY = {};
  private static final int ROW_OVERHEAD_BYTES = 72;
  private static final Comparator<Item> BY_KEY = (a, b) -> Arrays.compareUnsigned(a.key, b.key);

  public record Item(byte[] key, byte[] value) {}

  /** Rows in key order. */
  public interface Rows {
    @Nullable Item next() throws IOException;
  }

  private final Path scratch;
  private final long bufferBytes;
  private final BinaryOperator<byte[]> combine;

  /** Oldest first. Belongs to the spill while one is under way. */
  private final List<SortedFile> runs = new ArrayList<>();

  private CompletableFuture<?> spill = CompletableFuture.completedFuture(true);
  private List<Item> buffer = new ArrayList<>();
  private long bufferedBytes;

  /**
   * Makes an empty sorter.
   *
   * @param combine makes one value of an earlier and a later one with the same key; associative
   */
  public RowSorter(Path scratch, long bufferBytes, BinaryOperator<byte[]> combine) {
    this.scratch = scratch;
    this.bufferBytes = bufferBytes;
    this.combine = combine;
  }

  public void add(byte[] key, byte[] value) throws IOException {
    buffer.add(new Item(key, value));
    bufferedBytes += key.length + value.length + ROW_OVERHEAD_BYTES;
    if (bufferedBytes >= bufferBytes) {
      Background.await(spill);
      List<Item> full = buffer;
      spill = Background.start(() -> spill(full));
      buffer = new ArrayList<>(full.size());
      bufferedBytes = 0;
    }
  }

  /** Returns all rows. A later call starts again, and ends the use of this result. */
  public Rows sorted() throws IOException {
    Rows newest = sort(buffer);
    Background.await(spill);
    List<Rows> sources = read(runs, FIRST_KEY);
    sources.add(newest);
    return merge(sources);
  }

  /** Writes out every row, and returns the files, which stay this sorter's. */
  List<SortedFile> spillAll() throws IOException {
    Background.await(spill);
    spill(buffer);
    buffer = new ArrayList<>();
    bufferedBytes = 0;
    return runs;
  }

  /**
   * Returns the rows of any sorters' files from a key on, combined as this one would. Any thread.
   */
  Rows merge(List<SortedFile> files, byte[] from) throws IOException {
    return merge(read(files, from));
  }

  private boolean spill(List<Item> full) throws IOException {
    write(merge(List.of(sort(full))), 0);
    while (runs.size() >= FAN_IN
        && runs.get(runs.size() - FAN_IN).merges == runs.getLast().merges) {
      int first = runs.size() - FAN_IN;
      write(merge(read(runs.subList(first, runs.size()), FIRST_KEY)), runs.getLast().merges + 1);
      List<SortedFile> merged = runs.subList(first, first + FAN_IN);
      close(merged);
      merged.clear();
    }
    return true;
  }

  /** The sort is stable, so rows of one key stay in the order of their arrival. */
  private static Rows sort(List<Item> rows) {
    rows.sort(BY_KEY);
    Iterator<Item> sorted = rows.iterator();
    return () -> sorted.hasNext() ? sorted.next() : null;
  }

  private void write(Rows rows, int merges) throws IOException {
    runs.add(new SortedFile(scratch, merges));
    runs.getLast().write(rows);
  }

  private static List<Rows> read(List<SortedFile> runs, byte[] from) throws IOException {
    List<Rows> sources = new ArrayList<>();
    for (SortedFile run : runs) {
      sources.add(run.read(from));
    }
    return sources;
  }

  private record Head(Item row, int source) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      int order = BY_KEY.compare(row, other.row);
      return order != 0 ? order : Integer.compare(source, other.source);
    }
  }

  /** The sources are oldest first. */
  private Rows merge(List<Rows> sources) throws IOException {
    PriorityQueue<Head> heads = new PriorityQueue<>();
    for (int source = 0; source < sources.size(); source++) {
      advance(sources, source, heads);
    }
    return () -> {
      Item result = null;
      while (!heads.isEmpty()
          && (result == null || Arrays.equals(result.key, heads.element().row.key))) {
        Head head = heads.remove();
        result =
            result == null
                ? head.row
                : new Item(result.key, combine.apply(result.value, head.row.value));
        advance(sources, head.source, heads);
      }
      return result;
    };
  }

  private static void advance(List<Rows> sources, int source, PriorityQueue<Head> heads)
      throws IOException {
    Item row = sources.get(source).next();
    if (row != null) {
      heads.add(new Head(row, source));
    }
  }

  private static void close(List<SortedFile> runs) throws IOException {
    IOUtils.close(runs.toArray(Closeable[]::new));
  }

  @Override
  public void close() throws IOException {
    spill.handle((_, _) -> true).join();
    close(runs);
  }
}
