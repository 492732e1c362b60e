package quarry.meta.faults.workload;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.meta.client.Indexed;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.BucketCall.Action;

/**
 * Lets a few clients make, fill, empty, list and delete one bucket at once, a new one each time.
 */
final class BucketRaces implements Actor {
  static final Duration PERIOD = Duration.ofMillis(100);

  private static final int RACERS = 3;
  private static final int CALLS_PER_RACER = 3;
  private static final String KEY = "key";
  private static final List<Duration> TIMEOUTS =
      List.of(Duration.ofMillis(150), Duration.ofSeconds(2));

  /** The bucket's own actions are drawn twice as often as the others. */
  private static final List<Action> ACTIONS =
      Stream.concat(Stream.of(Action.values()), Stream.of(Action.CREATE, Action.DELETE)).toList();

  private final Desk desk;
  private final List<Session> sessions;
  private final Witness witness;
  private int races;

  BucketRaces(Desk desk, QuarryClient client, Witness witness) {
    this.desk = desk;
    this.witness = witness;
    sessions = Stream.generate(client::newSession).limit(RACERS).toList();
  }

  @Override
  public void step() throws InterruptedException {
    if (!witness.await(desk.recorder().highestIndex())) {
      return;
    }
    String bucket = desk.buckets().getFirst() + "-race-" + races++;
    play(0, bucket, List.of(Action.CREATE), desk.random());
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, RACERS)
          .mapToObj(racer -> race(racer, bucket, desk.random().split()))
          .map(race -> CompletableFuture.runAsync(race, threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
    play(0, bucket, List.of(Action.LIST, Action.REMOVE, Action.DELETE, Action.LIST), desk.random());
  }

  private Runnable race(int racer, String bucket, RandomGenerator random) {
    List<Action> actions =
        Stream.generate(() -> Keyspace.any(ACTIONS, random)).limit(CALLS_PER_RACER).toList();
    return () -> play(racer, bucket, actions, random);
  }

  private void play(int racer, String bucket, List<Action> actions, RandomGenerator random) {
    for (Action action : actions) {
      Session session = sessions.get(racer).withTimeout(Keyspace.any(TIMEOUTS, random));
      String node = Keyspace.any(desk.target().nodes(), random).address();
      new Caller("buckets-" + racer, null, new NativeApi(session), desk.recorder())
          .record(
              () -> perform(action, bucket, session, node),
              false,
              (call, listed) -> new Event.BucketCall(call, bucket, action, listed));
    }
  }

  private static Indexed<Boolean> perform(
      Action action, String bucket, Session session, String node) {
    return switch (action) {
      case CREATE -> new Indexed<>(session.createBucket(bucket).index(), false);
      case DELETE -> new Indexed<>(session.deleteBucket(bucket).index(), false);
      case PUT -> new Indexed<>(session.put(bucket, PutOp.of(KEY, 1, "e")).index(), false);
      case REMOVE -> new Indexed<>(session.delete(bucket, KEY).index(), false);
      case LIST -> {
        ListPage page = session.at(node).withoutRetries().list(ListQuery.of(bucket));
        yield new Indexed<>(page.index(), !page.objects().isEmpty());
      }
    };
  }
}
