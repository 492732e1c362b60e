package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;

/**
 * Readers fill the row cache while one thread applies. Every answer must fit the index it names.
 */
class ConcurrentReadsTest {
  private static final int KEYS = 8;
  private static final int WRITES = 20_000;
  private static final int READERS = 3;

  /** The bucket is created at index 1, and write number n lands at index n + 2. */
  private static final int FIRST_WRITE_INDEX = 2;

  @Test
  void everyAnswerIsExactAtItsIndex() throws Exception {
    TestNode leader = TestNode.with();
    for (int n = 0; n < WRITES; n++) {
      String etag = etagWritten(n);
      leader.write(etag == null ? Requests.delete(key(n)) : Requests.put(key(n), etag));
    }
    // The small cache evicts all the time, so that fills keep racing with changes.
    for (long cacheBytes : List.of(1_000L, 1L << 20)) {
      race(leader.log, new TestNode(WriteLimits.DEFAULT, cacheBytes));
    }
  }

  private static void race(List<LoggedPayload> log, TestNode replica) throws Exception {
    replica.namespace.apply(log.subList(0, 1), 1, new byte[0]);
    AtomicLong reads = new AtomicLong();
    try (ExecutorService threads = Executors.newFixedThreadPool(READERS)) {
      List<Future<?>> readers = new ArrayList<>();
      for (int i = 0; i < READERS; i++) {
        Random random = new Random(i);
        readers.add(threads.submit(() -> readUntilClosed(replica, random, reads)));
      }
      try (Namespace namespace = replica.namespace) {
        for (LoggedPayload logged : log.subList(1, log.size())) {
          while (reads.get() < logged.index() && readers.stream().noneMatch(Future::isDone)) {
            Thread.onSpinWait();
          }
          namespace.apply(List.of(logged), logged.index(), new byte[0]);
        }
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  private static void readUntilClosed(TestNode replica, Random random, AtomicLong reads) {
    while (true) {
      int k = random.nextInt(KEYS);
      long floor = replica.namespace.appliedIndex();
      Reply stat = replica.read(Requests.stat(key(k)));
      Reply list = replica.read(Requests.list(Requests.listOf(directory(k), "/")));
      if (list.getError() == ErrorCode.UNAVAILABLE) {
        return;
      }
      assertThat(Math.min(stat.getIndex(), list.getIndex())).isGreaterThanOrEqualTo(floor);
      boolean found = stat.getError() == ErrorCode.OK;
      assertThat(found ? Requests.body(stat, ObjectRecord.parser()).getEtag() : null)
          .isEqualTo(etagAt(k, stat.getIndex()));
      assertThat(
              Requests.body(list, ObjectPage.parser()).getObjectsList().stream()
                  .map(ObjectRecord::getEtag))
          .isEqualTo(Stream.ofNullable(etagAt(k, list.getIndex())).toList());
      reads.incrementAndGet();
    }
  }

  private static String directory(int n) {
    return "d" + n % KEYS + "/";
  }

  private static String key(int n) {
    return directory(n) + "k".repeat(100);
  }

  private static @Nullable String etagWritten(long n) {
    return n % 5 == 0 ? null : "v" + n;
  }

  private static @Nullable String etagAt(int k, long index) {
    long newest = index - FIRST_WRITE_INDEX;
    long n = newest - Math.floorMod(newest - k, KEYS);
    return n < 0 ? null : etagWritten(n);
  }
}
