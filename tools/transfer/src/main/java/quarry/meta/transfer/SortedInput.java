package quarry.meta.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.files.Parallel;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.sort.StableSort;

/**
 * All the rows of an import, sorted on disk, so that those of one key meet however far apart the
 * files have them. It is filled first, and then read. The result is the same whichever file ends
 * first.
 */
final class SortedInput implements Closeable {
  /** Large enough that the pause between chunks is rare. */
  private static final int CHUNK_ROWS = 100_000;

  /** Where nothing waits between chunks, they should stay in the processor's cache. */
  private static final int RANGE_CHUNK_ROWS = 256;

  /** A row's number has this many bits below its file's. */
  private static final int ROW_BITS = 40;

  private record BucketRow(
      String name, long createdMs, Supplier<UpdateBucket> config, Place place) {}

  /**
   * What one file's good rows list, with old versions aside.
   *
   * @param latestMs the latest of their times that is not in the future, or 0
   */
  record Listed(Set<String> buckets, long latestMs) {}

  /** Every bucket that a good row names. */
  final Map<String, InputBucket> buckets = new HashMap<>();

  /** What each file lists, by its place among the inputs. */
  final Map<Integer, Listed> listed = new HashMap<>();

  /** How many files may be open at once. */
  final int lanes;

  private final StableSort sorter;
  private final ConfigSpool configs;
  private final RowPacking packing = new RowPacking();
  private final Deque<Integer> freeLanes = new ArrayDeque<>();
  private final SortedMap<Integer, List<BucketRow>> bucketRowsByFile = new TreeMap<>();
  private ImportReport dropped = ImportReport.EMPTY;
  private long size;

  SortedInput(Path scratch) {
    this(scratch, 1);
  }

  SortedInput(Path scratch, int lanes) {
    this.sorter = new StableSort(scratch, lanes);
    this.configs = new ConfigSpool(scratch);
    this.lanes = lanes;
    IntStream.range(0, lanes).forEach(freeLanes::add);
  }

  /** Takes one file's rows, on one thread. They count once it is closed. */
  final class FileRows implements AutoCloseable {
    private final int file;
    private final int lane;
    private final Map<String, InputBucket> named = new HashMap<>();
    private final List<BucketRow> bucketRows = new ArrayList<>();
    private ExportFormat.@Nullable Origin export;
    private int source;
    private long rows;
    private long oldVersions;
    private long oldMarkers;
    private long bad;
    private long latestMs;
    private final long nowMs = System.currentTimeMillis();

    private FileRows(int file, int lane) {
      this.file = file;
      this.lane = lane;
    }

    void add(String bucket, Row row) {
      if (rows == 0 || !Objects.equals(export, row.export())) {
        export = row.export();
        source = packing.addSourceOf(row);
      }
      named.computeIfAbsent(bucket, _ -> new InputBucket()).addObject(row);
      if (row.state().arrivalMs() <= nowMs) {
        latestMs = Math.max(latestMs, row.state().arrivalMs());
      }
      long number = (long) file << ROW_BITS | rows++;
      try {
        sorter.add(
            lane, bucket, row.state().record().getKey(), number, RowPacking.pack(row, source));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void addBucket(
        String name,
        CreateBucket made,
        Place place,
        ExportFormat.@Nullable Origin origin,
        Begun begun) {
      named.computeIfAbsent(name, _ -> new InputBucket()).nameIn(origin, begun);
      bucketRows.add(
          new BucketRow(name, made.getCreatedMs(), configs.keep(made.getInitial()), place));
    }

    void countOldMarker() {
      oldMarkers++;
    }

    void countOldVersion() {
      oldVersions++;
    }

    void countBad() {
      bad++;
    }

    @Override
    public void close() {
      include(this);
    }
  }

  /** Takes the file's place among the inputs. */
  synchronized FileRows open(int file) {
    return new FileRows(file, freeLanes.remove());
  }

  private synchronized void include(FileRows file) {
    file.named.forEach((name, found) -> bucket(name).addObjectsOf(found));
    listed.put(file.file, new Listed(Set.copyOf(file.named.keySet()), file.latestMs));
    bucketRowsByFile.put(file.file, file.bucketRows);
    dropped =
        dropped.plus(new ImportReport(0, 0, 0, file.oldMarkers, 0, file.bad, file.oldVersions));
    size += file.rows;
    freeLanes.add(file.lane);
  }

  /** Ends the filling. Of a bucket's own rows, the last counts. */
  void finish() {
    for (List<BucketRow> rows : bucketRowsByFile.values()) {
      rows.forEach(row -> bucket(row.name).setRow(row.place, row.createdMs, row.config));
    }
    bucketRowsByFile.clear();
  }

  /** The rows that were left out as they were read. */
  ImportReport dropped() {
    return dropped;
  }

  /** How many rows were added. */
  long size() {
    return size;
  }

  SortedKeys keys() throws IOException {
    return new SortedKeys(sorter.all(), packing, CHUNK_ROWS);
  }

  /** In place of {@link #keys}: hands on ranges of them, on all cores. */
  void readRanges(int most, IOConsumer<SortedKeys> reader) throws IOException {
    List<StableSort.Range> ranges = sorter.cut(most);
    Parallel.run(
        ranges.size(),
        Math.min(Parallel.cores(), sorter.mostReaders()),
        i -> reader.accept(new SortedKeys(ranges.get(i).read(), packing, RANGE_CHUNK_ROWS)));
  }

  private InputBucket bucket(String name) {
    return buckets.computeIfAbsent(name, _ -> new InputBucket());
  }

  @Override
  public void close() throws IOException {
    try (configs) {
      sorter.close();
    }
  }
}
