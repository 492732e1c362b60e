package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.FormatLevel;

/** Counts pages, since the cost of a list must follow what it returns. */
class DeletesTest {
  private static final int KEYS = 200_000;

  private final RandomGenerator random = new SplittableRandom(9);
  private final MemoryFolder folder = new MemoryFolder();

  /** So small that every page that a list visits is read, and counted. */
  private final PagePool pool = new PagePool(0);

  private static byte[] key(int number) {
    return ("job/part-" + (10_000_000 + number)).getBytes(UTF_8);
  }

  private static Row put(int number) {
    return new Row(key(number), new byte[40], Prior.ABSENT);
  }

  private static Row delete(int number) {
    return new Row(key(number), null, Prior.PRESENT);
  }

  private RunStore open(long bufferBytes) {
    RunStore.create(folder);
    StoreLimits limits = new StoreLimits(bufferBytes, 1 << 20, 64, 256, 0);
    RunStore store = RunStore.open(folder, pool, limits, random::nextLong);
    store.followFormatLevel(() -> FormatLevel.NEWEST);
    return store;
  }

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 64 << 20})
  void aListBehindDeletesInAnyOrderReadsFewPages(int bufferBytes) {
    RunStore store = open(bufferBytes);
    store.write(IntStream.range(0, KEYS).mapToObj(DeletesTest::put).toList());
    store.flush();
    int survivor = KEYS * 2 / 3;
    List<Integer> doomed = new ArrayList<>(IntStream.range(0, KEYS - 1).boxed().toList());
    doomed.remove(Integer.valueOf(survivor));
    Collections.shuffle(doomed, random);
    for (int i = 0; i < doomed.size(); i += 1000) {
      List<Integer> some = doomed.subList(i, Math.min(doomed.size(), i + 1000));
      store.write(some.stream().map(DeletesTest::delete).toList());
    }
    StoreView view = store.view();
    // Later changes must not mislead the search.
    store.write(List.of(put(5), delete(survivor), put(KEYS / 2)));
    long before = pool.pagesRead().sum();

    List<String> listed = new TestLoop(pool, random).read(view, Changes::text);

    assertThat(listed)
        .containsExactly(
            Changes.text(key(survivor), new byte[40]), Changes.text(key(KEYS - 1), new byte[40]));
    // Stepping would read over 3,000.
    assertThat(pool.pagesRead().sum() - before).isLessThan(400);
  }

  @Test
  void aListThatWaitsAmongDeletesEndsThoughWritesGoOn() {
    RunStore store = open(64 << 20);
    store.write(IntStream.range(0, KEYS).mapToObj(DeletesTest::put).toList());
    store.flush();
    store.write(IntStream.range(0, KEYS - 1).mapToObj(DeletesTest::delete).toList());
    AtomicInteger attempts = new AtomicInteger();

    // Each later change makes a search of this view dearer, and so stepping more attractive.
    List<String> listed =
        new TestLoop(pool, random)
            .read(
                store.view(),
                rows -> {
                  int first = KEYS + 500 * attempts.incrementAndGet();
                  assertThat(attempts).hasValueLessThan(60);
                  store.write(
                      IntStream.range(first, first + 500).mapToObj(DeletesTest::put).toList());
                  return Changes.text(rows);
                });

    assertThat(listed).containsExactly(Changes.text(key(KEYS - 1), new byte[40]));
  }

  @Test
  void keysThatComeAndGoBetweenFlushesNeverReachTheDisk() {
    RunStore store = open(64 << 20);
    for (int job = 0; job < 50; job++) {
      store.write(
          IntStream.range(job * 1000, job * 1000 + 1000).mapToObj(DeletesTest::put).toList());
      store.write(
          IntStream.range(job * 1000, job * 1000 + 1000).mapToObj(DeletesTest::delete).toList());
    }

    store.flush();

    assertThat(store.usage().writtenBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,2", "true,10"})
  void deletedLargeRowsGiveTheirRoomBack(boolean isShort, int oneIn) {
    RunStore store = open(4 << 20);
    for (int i = 0; i < 4000; i++) {
      byte[] body = new byte[4096];
      random.nextBytes(body);
      store.write(List.of(new Row(key(i), body, Prior.ABSENT)));
    }
    store.flush();
    while (store.maintain()) {}
    long full = store.usage().liveBytes();

    store.write(IntStream.range(0, 4000 / oneIn).mapToObj(DeletesTest::delete).toList());
    store.flush();
    while (store.maintain()) {}
    store.setShortOfSpace(isShort);
    while (store.maintain()) {}

    assertThat(full - store.usage().liveBytes()).isGreaterThan(full / oneIn * 3 / 4);
  }
}
