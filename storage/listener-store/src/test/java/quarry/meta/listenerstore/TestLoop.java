package quarry.meta.listenerstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.ExecutorQueue;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.PoolFetcher;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchAnswers.Outcome;
import quarry.meta.namespace.store.BatchReader;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.Fetcher;
import quarry.meta.namespace.store.PageWait;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;

/** Reads as an event loop does. Disk reads end in any order. */
final class TestLoop {
  private final List<Runnable> tasks = new ArrayList<>();
  private final RandomGenerator random;
  private final Fetcher fetcher;

  /** The most times that one read of {@link #waiting} has waited. */
  int mostRounds;

  TestLoop(PagePool pool, RandomGenerator random) {
    this.random = random;
    this.fetcher = new PoolFetcher(pool, new ExecutorQueue(tasks::add, tasks::add));
  }

  BatchReader batches() {
    return fetcher.batches();
  }

  /** Returns a reader that loads what a read lacks and tries it again, a few times. */
  BatchReader waiting() {
    return (view, batch, from, to, answers) -> {
      int end = batches().answer(view, batch, from, to, answers);
      BatchAnswers again = new BatchAnswers(to, Integer.MAX_VALUE);
      for (int read = from; read < end; read++) {
        PageWait wait = answers.outcome(read) == Outcome.DEFERRED ? answers.takeWait(read) : null;
        for (int round = 1; wait != null && round <= 5; round++) {
          mostRounds = Math.max(mostRounds, round);
          wait = retry(wait, view, batch, read, again, answers);
        }
      }
      return end;
    };
  }

  private @Nullable PageWait retry(
      PageWait wait,
      StoreView view,
      ReadBatch batch,
      int read,
      BatchAnswers again,
      BatchAnswers answers) {
    wait.load(TestLoop::throwIfAny);
    fetcher.submit();
    runTasks();
    int start = answers.out().size();
    byte[] value = wait.value();
    if (value != null) {
      answers.out().raw(value);
      answers.setFound(read, start, start + value.length);
      return null;
    }
    batches().answer(view, batch, read, read + 1, again);
    switch (again.outcome(read)) {
      case FOUND -> {
        int length = again.end(read) - again.start(read);
        answers.out().raw(again.bytes(), again.start(read), length + again.lastNameLength(read));
        answers.setFound(read, start, start + length);
      }
      case DEFERRED -> {
        return again.takeWait(read);
      }
      case ABSENT, NO_SUCH_BUCKET -> answers.set(read, again.outcome(read));
    }
    return null;
  }

  private static void throwIfAny(@Nullable StoreException failure) {
    if (failure != null) {
      throw failure;
    }
  }

  /** Looks keys up together, and then alone each that a batch could not find. */
  byte[] @Nullable [] getAll(StoreView view, byte[][] keys) {
    ReadBatch batch = new ReadBatch(keys.length);
    BatchAnswers answers = new BatchAnswers(keys.length, Integer.MAX_VALUE);
    Stream.of(keys).forEach(key -> batch.addRow(key, 0, key.length));
    assertThat(waiting().answer(view, batch, 0, keys.length, answers)).isEqualTo(keys.length);
    byte[] @Nullable [] values = new byte[keys.length][];
    for (int i = 0; i < keys.length; i++) {
      byte[] key = keys[i];
      if (answers.outcome(i) == Outcome.FOUND) {
        values[i] = Arrays.copyOfRange(answers.bytes(), answers.start(i), answers.end(i));
      } else if (answers.outcome(i) == Outcome.DEFERRED) {
        values[i] = this.<byte @Nullable []>read(view, rows -> rows.get(key));
      }
    }
    return values;
  }

  /** Repeats a read until it has had all of its pages. */
  <T extends @Nullable Object> T read(StoreView view, Function<StoreView, T> read) {
    List<T> answers = new ArrayList<>();
    start(view, read, answers::add);
    runTasks();
    return answers.getFirst();
  }

  /** Starts such a read, which goes on in {@link #runTasks}. */
  <T extends @Nullable Object> void start(
      StoreView view, Function<StoreView, T> read, Consumer<T> done) {
    attempt(fetcher.start(view), read, done);
  }

  private <T extends @Nullable Object> void attempt(
      Fetch fetch, Function<StoreView, T> read, Consumer<T> done) {
    T answer = read.apply(fetch);
    if (fetch.isIncomplete()) {
      load(fetch, () -> attempt(fetch, read, done));
    } else {
      done.accept(answer);
    }
  }

  private void load(Fetch fetch, Runnable then) {
    fetch.load(
        failure -> {
          throwIfAny(failure);
          then.run();
        });
    fetcher.submit();
  }

  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove(random.nextInt(tasks.size())).run();
    }
  }
}
