package quarry.meta.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;

class WriteBehindTest {
  private static final byte[] KEY = {1};

  private final MemoryStore below = new MemoryStore();

  @Test
  void aViewKeepsItsRowsWhileBatchesWaitAndAfterTheyAreWritten() {
    CompletableFuture<Boolean> mayWrite = new CompletableFuture<>();
    List<StoreView> views = new ArrayList<>();
    try (WriteBehind buffer =
        new WriteBehind(
            below.view(), 0, (rows, _) -> mayWrite.thenApply(_ -> writeBelow(rows)).join())) {
      for (int i = 0; i < 6; i++) {
        buffer.write(List.of(new Row(KEY, valueAt(i))));
        views.add(buffer.view());
        if (i == 1 || i == 3) {
          buffer.sendAll();
        }
      }
      try {
        assertEachSeesItsOwnWrite(views);
        assertThat(below.view().get(KEY)).isNull();
      } finally {
        mayWrite.complete(true);
      }
      WriteBehind.await(buffer.sendAll());
      buffer.write(List.of(new Row(KEY, valueAt(6))));
      views.add(buffer.view());
      assertEachSeesItsOwnWrite(views);
    }
    assertThat(below.view().get(KEY)).isEqualTo(valueAt(6));
  }

  @Test
  void lastingViewsAreRefusedWhileTooManyOfTheirBatchesWait() {
    CompletableFuture<Boolean> mayWrite = new CompletableFuture<>();
    List<StoreView> views = new ArrayList<>();
    try (WriteBehind buffer =
        new WriteBehind(
            below.view(), 0, (rows, _) -> mayWrite.thenApply(_ -> writeBelow(rows)).join())) {
      try {
        for (int i = 0; i < 100; i++) {
          buffer.write(List.of(new Row(KEY, valueAt(i))));
          Optional.ofNullable(buffer.lastingView()).ifPresent(views::add);
        }
      } finally {
        mayWrite.complete(true);
      }
      assertThat(views).hasSize(WriteBehind.MAX_BATCHES_FOR_VIEWS);
      assertEachSeesItsOwnWrite(views);
      buffer.write(List.of(new Row(KEY, valueAt(0))));
      assertThat(buffer.lastingView()).isNotNull();
    }
  }

  @Test
  void nothingIsWrittenAfterAFailedBatchAndTheNextWriteReportsIt() {
    StoreException full = new StoreException("the disk is full", false, new IOException());
    AtomicBoolean failed = new AtomicBoolean();
    WriteBehind.Sink failOnce =
        (rows, _) -> {
          if (!failed.getAndSet(true)) {
            throw full;
          }
          return writeBelow(rows);
        };
    try (WriteBehind buffer = new WriteBehind(below.view(), 0, failOnce)) {
      buffer.write(List.of(new Row(KEY, valueAt(0))));
      assertThatThrownBy(() -> WriteBehind.await(buffer.sendAll())).isSameAs(full);
      assertThatThrownBy(() -> buffer.write(List.of(new Row(KEY, valueAt(1))))).isSameAs(full);
    }
    assertThat(below.view().get(KEY)).isNull();
  }

  @Test
  void aBatchGrowsLargeUnlessCursorsReadItOften() {
    List<Long> batchBytes = new CopyOnWriteArrayList<>();
    List<Row> megabyte = List.of(new Row(KEY, new byte[(int) WriteBehind.SMALL_BATCH_BYTES]));
    WriteBehind.Sink noting =
        (rows, bytes) -> {
          batchBytes.add(bytes / WriteBehind.SMALL_BATCH_BYTES);
          return writeBelow(rows);
        };
    try (WriteBehind buffer =
        new WriteBehind(below.view(), 3 * WriteBehind.SMALL_BATCH_BYTES, noting)) {
      for (int cursors : new int[] {1, 0, 0, 100, 0, 0}) {
        try (StoreView view = buffer.view()) {
          IntStream.range(0, cursors).forEach(_ -> view.cursor(KEY, new byte[] {2}).close());
        }
        buffer.write(megabyte);
      }
    }
    assertThat(batchBytes).containsExactly(3L, 1L, 2L);
  }

  private StoreView writeBelow(List<Row> rows) {
    below.write(rows);
    return below.view();
  }

  private static void assertEachSeesItsOwnWrite(List<StoreView> views) {
    for (int i = 0; i < views.size(); i++) {
      assertThat(views.get(i).get(KEY)).isEqualTo(valueAt(i));
      try (StoreCursor cursor = views.get(i).cursor(KEY, new byte[] {2})) {
        assertThat(cursor.next() ? cursor.valueBuffer() : null).isEqualTo(valueAt(i));
      }
    }
  }

  private static byte @Nullable [] valueAt(int write) {
    return write % 3 == 2 ? null : new byte[] {(byte) write};
  }
}
