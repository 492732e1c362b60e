package quarry.meta.listenerstore;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.ExecutorQueue;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.PoolFetcher;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.Fetcher;
import quarry.meta.namespace.store.StoreView;

/** Reads as an event loop does. Disk reads end in any order. */
final class TestLoop {
  private final List<Runnable> tasks = new ArrayList<>();
  private final RandomGenerator random;
  private final Fetcher fetcher;

  TestLoop(PagePool pool, RandomGenerator random) {
    this.random = random;
    this.fetcher = new PoolFetcher(pool, new ExecutorQueue(tasks::add, tasks::add));
  }

  /** Looks keys up together, and then again each that lacked a page. */
  byte[] @Nullable [] getAll(StoreView view, byte[][] keys) {
    Fetch[] fetches =
        Stream.generate(() -> fetcher.start(view)).limit(keys.length).toArray(Fetch[]::new);
    byte[] @Nullable [] values = fetcher.getAll(fetches, keys);
    for (int i = 0; i < keys.length; i++) {
      byte[] key = keys[i];
      if (fetches[i].isIncomplete()) {
        load(fetches[i]);
        values[i] = this.<byte @Nullable []>repeat(fetches[i], rows -> rows.get(key));
      }
    }
    return values;
  }

  /** Repeats a read until it has had all of its pages. */
  <T extends @Nullable Object> T read(StoreView view, Function<StoreView, T> read) {
    return repeat(fetcher.start(view), read);
  }

  private <T extends @Nullable Object> T repeat(Fetch fetch, Function<StoreView, T> read) {
    while (true) {
      T answer = read.apply(fetch);
      if (!fetch.isIncomplete()) {
        return answer;
      }
      load(fetch);
    }
  }

  private void load(Fetch fetch) {
    fetch.load(
        failure -> {
          if (failure != null) {
            throw failure;
          }
        });
    fetcher.submit();
    while (!tasks.isEmpty()) {
      tasks.remove(random.nextInt(tasks.size())).run();
    }
  }
}
