package quarry.meta.storage.bulk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.namespace.BulkSource;
import quarry.meta.namespace.Loader;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.storage.DiskStore;

/**
 * Writes a source's rows into new stores of either engine, in one pass. See journal/bulk-load.md.
 */
public final class StoreBuilder {
  /** What the stores hold, and where they stand. */
  public record Built(Position position, long objects, long digest) {}

  private record Span(int number, byte[] first, byte[] last) {}

  private final List<StoreFiles> stores;
  private final AtomicInteger numbers = new AtomicInteger();
  private final Queue<Span> spans = new ConcurrentLinkedQueue<>();

  private StoreBuilder(List<StoreFiles> stores) {
    this.stores = stores;
  }

  /** Fills the stores, which then stand at the source's index as if a log had led there. */
  public static Built build(BulkSource source, List<StoreFiles> stores) throws IOException {
    try {
      return new StoreBuilder(stores).build(source);
    } catch (StoreException e) {
      throw DiskStore.asIoException(e);
    }
  }

  private Built build(BulkSource source) throws IOException {
    try (PartWriter closing = new PartWriter()) {
      Loader whole = new Loader(closing::add);
      long index = source.writeTo(part -> write(part, whole));
      // The hash makes nodes that were given different rows differ in every later entry too.
      Position position =
          Position.newBuilder().setIndex(index).setTerm(1).setHash(whole.digest()).build();
      whole.endClassSurvey();
      whole.finish(index, StateMetadata.newBuilder().setPosition(position).build().toByteArray());
      closing.endRange();
      List<Integer> ranges = rangesInOrder();
      for (StoreFiles store : stores) {
        store.assemble(ranges);
      }
      return new Built(position, whole.objects(), whole.digest());
    }
  }

  private void write(BulkSource.Part part, Loader whole) throws IOException {
    try (PartWriter writer = new PartWriter()) {
      Loader loader = new Loader(writer::add);
      part.writeTo(loader);
      writer.endRange();
      synchronized (this) {
        whole.include(loader);
      }
    }
  }

  private List<Integer> rangesInOrder() {
    List<Span> sorted = new ArrayList<>(spans);
    sorted.sort(Comparator.comparing(Span::first, Arrays::compareUnsigned));
    for (int i = 1; i < sorted.size(); i++) {
      requireAscending(sorted.get(i - 1).last, sorted.get(i).first);
    }
    return sorted.stream().map(Span::number).toList();
  }

  private static void requireAscending(byte[] key, byte[] next) {
    if (!Keys.isBelow(key, next)) {
      throw new StoreException(
          "the input is damaged: its rows repeat or are out of order", true, null);
    }
  }

  /** Gives each kind of row a range of its own, since other parts may lie between the kinds. */
  private final class PartWriter implements AutoCloseable {
    private final List<StoreFiles.Range> writers = new ArrayList<>();
    private int number;
    private byte[] first = {};
    private byte[] last = {};

    void add(Row row) {
      if (writers.isEmpty() || row.key()[0] != last[0]) {
        endRange();
        number = numbers.getAndIncrement();
        first = row.key();
        stores.forEach(store -> writers.add(store.open(number)));
      } else {
        requireAscending(last, row.key());
      }
      last = row.key();
      for (StoreFiles.Range writer : writers) {
        writer.add(row);
      }
    }

    void endRange() {
      if (!writers.isEmpty()) {
        writers.forEach(StoreFiles.Range::finish);
        spans.add(new Span(number, first, last));
        close();
      }
    }

    @Override
    public void close() {
      writers.forEach(StoreFiles.Range::close);
      writers.clear();
    }
  }
}
