package quarry.meta.client.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.routing.Fleet.Counts;
import quarry.meta.protocol.ranges.OwnerOrder;
import quarry.meta.protocol.ranges.RangeMap;
import quarry.meta.protocol.wire.RangeOwners;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/**
 * Tessellate's cluster at a tenth of its speed: twenty listeners whose pools hold a tenth of the
 * store, and that together can answer their reads only from memory. The followers can answer 85% of
 * them. See journal/reads-under-overload.md.
 */
@Tag("slow")
class RestartedFleetTest {
  private static final int READS_PER_SECOND = 40_000;
  private static final int CLIENTS = 6;
  private static final int RANGES = 2000;
  private static final int PAGES = 40_000;
  private static final long HIT_NANOS = MICROSECONDS.toNanos(260);
  private static final long MISS_NANOS = 3 * HIT_NANOS;
  private static final long COMPILING_NANOS = SECONDS.toNanos(20);

  private final SplittableRandom random = new SplittableRandom(1);
  private long hits;
  private long misses;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void listenersThatAllRestartWarmUpAndNoReadFails(int seed) {
    Fleet fleet = warmFleet(seed);

    Counts outage = restartAll(fleet, seed);
    Counts warming = fleet.run(17_000);
    fleet.run(5000);
    hits = 0;
    misses = 0;
    Counts after = fleet.finish(fleet.run(3000));

    assertThat(List.of(outage, warming, after))
        .allMatch(period -> period.failed == 0 && period.atLeader < period.reads / 1000);
    assertThat(warming.slowestMs).isLessThan(500);
    assertThat(after.slowestMs).isLessThan(250);
    assertThat(after.atVoters).isLessThan(after.reads / 100);
    assertThat(misses).isLessThan(hits / 5);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void oneColdListenerDelaysNoReadByMuch(int seed) {
    Fleet fleet = warmFleet(seed);
    Fleet.Node away = fleet.listeners.get(seed);
    away.kill();
    away.startIn(5000, () -> away.readNanos = new Store(fleet, fleet.now()));
    fleet.run(5000);

    Counts back = fleet.finish(fleet.run(10_000));

    assertThat(back.failed).isZero();
    assertThat(back.slowestMs).isLessThan(100);
  }

  /** Returns the reads of the time until all listeners are back, and the backlog has gone. */
  private Counts restartAll(Fleet fleet, int seed) {
    SplittableRandom starts = new SplittableRandom(seed);
    for (Fleet.Node node : fleet.listeners) {
      node.kill();
      node.startIn(
          starts.nextInt(8000, 20_000), () -> node.readNanos = new Store(fleet, fleet.now()));
    }
    return fleet.run(23_000);
  }

  private Fleet warmFleet(int seed) {
    Fleet fleet = new Fleet(seed, 20, 40);
    fleet.routeBy(new EvenRanges());
    fleet.voters().forEach(node -> node.readNanos = read -> MICROSECONDS.toNanos(4 * 115));
    fleet.listeners.forEach(node -> node.readNanos = new Store(fleet, -COMPILING_NANOS));
    fleet.listeners.forEach(node -> node.maxWaitNanos = MILLISECONDS.toNanos(250));
    fleet.voters().forEach(node -> node.maxWaitNanos = MILLISECONDS.toNanos(250));
    fleet.addClients(CLIENTS, READS_PER_SECOND / CLIENTS, 5000);
    fleet.run(12_000);
    return fleet;
  }

  /** A listener's pool and code, both cold at first. */
  private final class Store implements ToLongFunction<Request> {
    private final Set<ByteString> pool = new LinkedHashSet<>();
    private final Fleet fleet;
    private final long startedAt;

    Store(Fleet fleet, long startedAt) {
      this.fleet = fleet;
      this.startedAt = startedAt;
    }

    @Override
    public long applyAsLong(Request read) {
      ByteString page = read.getStat().getKey();
      boolean isHit = pool.remove(page);
      pool.add(page);
      if (pool.size() > PAGES / 10) {
        pool.remove(pool.iterator().next());
      }
      hits += isHit ? 1 : 0;
      misses += isHit ? 0 : 1;
      double uncompiled = Math.max(0, 1 - (double) (fleet.now() - startedAt) / COMPILING_NANOS);
      return (long) ((isHit ? HIT_NANOS : MISS_NANOS) * (1 + 1.5 * uncompiled));
    }
  }

  /** A range is a bucket, and a page is a key. */
  private final class EvenRanges implements Fleet.Ranges {
    private final List<Request> reads =
        IntStream.range(0, PAGES)
            .mapToObj(
                page ->
                    Stat.newBuilder()
                        .setBucket(bucket(page % RANGES))
                        .setKey(ByteString.copyFromUtf8("" + page)))
            .map(stat -> Request.newBuilder().setStat(stat).build())
            .toList();

    private String bucket(int range) {
      return "b" + (10_000 + range);
    }

    @Override
    public Request anyRead() {
      return reads.get(random.nextInt(PAGES));
    }

    @Override
    public Reply map() {
      List<RangeMap.Range> ranges =
          IntStream.range(0, RANGES)
              .mapToObj(id -> new RangeMap.Range(id, bucket(id).getBytes(UTF_8)))
              .toList();
      return Reply.newBuilder().setIndex(1).setBody(new RangeMap(1, ranges).encode()).build();
    }

    @Override
    public RangeOwners ownersAmong(List<String> listeners) {
      RangeOwners.Builder owners =
          RangeOwners.newBuilder().setVersion(1).setRanges(RANGES).setMemoryShare(0.1f);
      for (String name : listeners) {
        long seed = OwnerOrder.hash(0, name.hashCode());
        owners.addGroupsBuilder().setSeed(seed).setSize(1).addAddresses(name);
      }
      return owners.build();
    }
  }
}
