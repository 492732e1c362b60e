package quarry.meta.faults.workload;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.Indexed;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.BucketCall.Action;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.workload.S3Transport.Request;
import quarry.meta.faults.workload.S3Transport.Response;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Lets a few clients make, mark, fill, empty, list and delete one bucket at once, a new one each
 * time.
 */
final class BucketRaces implements Actor {
  static final Duration PERIOD = Duration.ofMillis(100);

  private static final int RACERS = 3;
  private static final int CALLS_PER_RACER = 4;
  private static final String KEY = "key";

  /** Nodes answer the proxy's HEAD only for such a record. */
  private static final PutOp WHOLE_RECORD =
      PutOp.of(KEY, 1, "e").contentType("text/plain").metadata(":headers", "whole");

  private static final List<Duration> TIMEOUTS =
      List.of(Duration.ofMillis(150), Duration.ofSeconds(2));

  /** Some are drawn twice as often as the others. */
  private static final List<Action> ACTIONS =
      Stream.concat(
              Stream.of(Action.values()),
              Stream.of(Action.CREATE, Action.DELETE, Action.READ_IF_MARKED))
          .toList();

  /** A bucket that is made again must not have its old mark. */
  private static final List<Action> ENDING =
      List.of(
          Action.LIST,
          Action.READ_IF_MARKED,
          Action.REMOVE,
          Action.DELETE,
          Action.LIST,
          Action.CREATE,
          Action.READ_IF_MARKED,
          Action.DELETE);

  private final Target target;
  private final String prefix;
  private final Recorder recorder;
  private final SplittableRandom choices;
  private final List<Session> sessions;
  private final List<S3Transport> s3;
  private final Witness witness;
  private int races;

  BucketRaces(
      Target target,
      String prefix,
      QuarryClient client,
      List<S3Transport> s3,
      Witness witness,
      Recorder recorder,
      SplittableRandom random) {
    this.s3 = s3;
    this.target = target;
    this.prefix = prefix;
    this.recorder = recorder;
    choices = random;
    this.witness = witness;
    sessions = Stream.generate(client::newSession).limit(RACERS).toList();
  }

  @Override
  public void step() throws InterruptedException {
    if (!witness.await(recorder.highestIndex())) {
      return;
    }
    String bucket = prefix + "-race-" + races++;
    play(
        0,
        bucket,
        choices.nextBoolean() ? List.of(Action.CREATE) : List.of(Action.CREATE, Action.MARK),
        choices);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, RACERS)
          .mapToObj(racer -> race(racer, bucket, choices.split()))
          .map(race -> CompletableFuture.runAsync(race, threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
    play(0, bucket, ENDING, choices);
  }

  private Runnable race(int racer, String bucket, RandomGenerator random) {
    List<Action> actions =
        Stream.generate(() -> Keyspace.any(ACTIONS, random)).limit(CALLS_PER_RACER).toList();
    return () -> play(racer, bucket, actions, random);
  }

  private void play(int racer, String bucket, List<Action> actions, RandomGenerator random) {
    for (Action action : actions) {
      Session session = sessions.get(racer).withTimeout(Keyspace.any(TIMEOUTS, random));
      String node = Keyspace.any(target.nodes(), random).address();
      new Caller("buckets-" + racer, null, new NativeApi(session), recorder)
          .record(
              () -> perform(action, bucket, session, node, random),
              false,
              (call, listed) -> new Event.BucketCall(call, bucket, action, listed));
    }
  }

  private Indexed<Boolean> perform(
      Action action, String bucket, Session session, String node, RandomGenerator random) {
    return switch (action) {
      case CREATE -> new Indexed<>(session.createBucket(bucket).index(), false);
      case DELETE -> new Indexed<>(session.deleteBucket(bucket).index(), false);
      case PUT -> new Indexed<>(session.put(bucket, WHOLE_RECORD).index(), false);
      case REMOVE -> new Indexed<>(session.delete(bucket, KEY).index(), false);
      case LIST -> list(session, node, bucket);
      case MARK, UNMARK -> {
        BucketUpdate update = BucketUpdate.of().complete(action == Action.MARK).proved();
        yield new Indexed<>(session.updateBucket(bucket, update).index(), false);
      }
      case READ_IF_MARKED ->
          s3.isEmpty() || random.nextInt(3) == 0
              ? list(session.requiringCompleteBuckets(), node, bucket)
              : readAsProxy(node, bucket, random);
    };
  }

  private static Indexed<Boolean> list(Session session, String node, String bucket) {
    ListPage page = session.at(node).withoutRetries().list(ListQuery.of(bucket));
    return new Indexed<>(page.index(), !page.objects().isEmpty());
  }

  private Indexed<Boolean> readAsProxy(String node, String bucket, RandomGenerator random) {
    boolean lists = random.nextBoolean();
    Map<String, String> headers = Map.of("x-quarry-require-complete", "1");
    Request request =
        lists
            ? new Request("GET", "/" + bucket, Map.of("list-type", "2"), headers, "")
            : new Request("HEAD", "/" + bucket + "/" + KEY, Map.of(), headers, "");
    try {
      Response response = Keyspace.any(s3, random).send(node, request, TIMEOUTS.getLast());
      return new Indexed<>(
          S3Transport.index(response), !lists || response.body().contains("<Contents>"));
    } catch (QuarryException e) {
      if (lists || e.code() != ErrorCode.NO_SUCH_KEY) {
        throw e;
      }
      return new Indexed<>(e.index(), false);
    }
  }
}
