package quarry.meta.namespace;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import quarry.meta.namespace.store.Row;

/** What a new cluster begins with, as parts that can be written side by side. */
public interface BulkSource {
  /** Hands on every part, and returns the log index at which the cluster begins. */
  long writeTo(Target target) throws IOException;

  /**
   * Rows that {@link #writeTo} has written, unchanged, for a listener's store to take once more as
   * writes. A benchmark gives them so that the store's levels are as full as after long service.
   */
  default Stream<List<Row>> rewrites() {
    return Stream.empty();
  }

  /** Returns a source with these rewrites, whose parts another source hands on. */
  default BulkSource writtenBy(BulkSource writer) {
    return new BulkSource() {
      @Override
      public long writeTo(Target target) throws IOException {
        return writer.writeTo(target);
      }

      @Override
      public Stream<List<Row>> rewrites() {
        return BulkSource.this.rewrites();
      }
    };
  }

  /** Takes parts in any order, on many threads at once. */
  interface Target {
    void write(Part part) throws IOException;
  }

  /** Rows of one kind must ascend, and no row of another part may lie between them. */
  interface Part {
    void writeTo(Loader loader) throws IOException;
  }
}
