package quarry.meta.listenerstore;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.ExecutorQueue;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.PoolFetcher;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.Fetcher;
import quarry.meta.namespace.store.StoreView;

/** Reads as an event loop does, and counts the waits. Disk reads end in any order. */
final class TestLoop {
  private final List<Runnable> tasks = new ArrayList<>();
  private final RandomGenerator random;
  private final Fetcher fetcher;
  int waits;

  TestLoop(PagePool pool, RandomGenerator random) {
    this.random = random;
    this.fetcher = new PoolFetcher(pool, new ExecutorQueue(tasks::add, tasks::add));
  }

  /** Repeats a read until it has had all of its pages. */
  <T extends @Nullable Object> T read(StoreView view, Function<StoreView, T> read) {
    Fetch fetch = fetcher.start(view);
    while (true) {
      T answer = read.apply(fetch);
      if (!fetch.isIncomplete()) {
        return answer;
      }
      waits++;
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
}
