package quarry.meta.faults.workload;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.CheckOp;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.Op;
import quarry.meta.client.PatchOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.RenameOp;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;

/**
 * Lets clients race for the room in two buckets with quotas, while they move, rename and patch a
 * few tokens there. A snapshot must then show exact totals within the quotas, and each token
 * exactly once with its first time. That holds whichever writes took effect, so their outcomes are
 * not recorded.
 */
final class QuotaRaces implements Actor {
  static final Duration PERIOD = Duration.ofMillis(200);

  private static final int RACERS = 4;
  private static final int CALLS_PER_RACER = 4;
  private static final int TOKENS = 3;
  private static final int QUOTA_OBJECTS = 6;
  private static final int QUOTA_BYTES = 400;
  private static final String TOKEN = "token-";
  private static final String SEEDED = "seeded";
  private static final Instant TOKEN_TIME = Instant.ofEpochSecond(1_000_000_000);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Recorder recorder;
  private final SplittableRandom seeds;
  private final Session session;
  private final String prefix;
  private final List<String> buckets;
  private final Map<String, Long> ids = new HashMap<>();
  private boolean isSeeded;

  QuotaRaces(String stem, QuarryClient client, Recorder recorder, SplittableRandom seeds) {
    this.recorder = recorder;
    this.seeds = seeds;
    this.session = client.newSession().withTimeout(TIMEOUT);
    this.prefix = stem + "-quota-";
    this.buckets = List.of(prefix + 0, prefix + 1);
  }

  @Override
  public void step() {
    if (!isSeeded) {
      Races.attempt(this::seed);
      return;
    }
    Races.run(RACERS, CALLS_PER_RACER, seeds, this::write);
    Races.attempt(this::audit);
  }

  /** Safe to repeat. */
  private void seed() {
    for (String bucket : buckets) {
      if (session.statBucket(bucket).isEmpty()) {
        session.createBucket(
            bucket,
            BucketUpdate.of().owner("ann").quotaObjects(QUOTA_OBJECTS).quotaBytes(QUOTA_BYTES));
      }
    }
    if (session.stat(buckets.getFirst(), SEEDED).object().isEmpty()) {
      List<Op> ops = new ArrayList<>(List.of(PutOp.of(SEEDED, 0, "e").ifAbsent()));
      IntStream.range(0, TOKENS).forEach(token -> ops.add(tokenAt(TOKEN + token + "a")));
      session.batch(buckets.getFirst(), ops);
    }
    isSeeded = true;
  }

  private void write(RandomGenerator random) {
    int side = random.nextInt(2);
    String here = buckets.get(side);
    String there = buckets.get(1 - side);
    String stem = TOKEN + random.nextInt(TOKENS);
    boolean isFirstName = random.nextBoolean();
    String token = stem + (isFirstName ? "a" : "b");
    String otherName = stem + (isFirstName ? "b" : "a");
    String filler = "filler-" + random.nextInt(2 * QUOTA_OBJECTS);
    ByteString value = ByteString.copyFromUtf8(filler);
    switch (random.nextInt(9)) {
      case 0 ->
          session.batch(here, List.of(DeleteOp.of(token).ifExists(), tokenAt(token).in(there)));
      // Its check never holds. If it passed, a token would be doubled.
      case 1 ->
          session.batch(
              here, List.of(CheckOp.absent(SEEDED).in(buckets.getFirst()), tokenAt(token)));
      case 2 -> session.rename(here, RenameOp.of(token, otherName).keepModified());
      case 3 -> session.patch(here, PatchOp.of(token, value));
      case 4 ->
          session.updateBucket(
              here, BucketUpdate.of().owner(isFirstName ? "ann" : "bob").setting("policy", value));
      case 5, 6 -> session.delete(here, filler);
      default -> session.put(here, PutOp.of(filler, random.nextInt(QUOTA_BYTES / 2), "e"));
    }
  }

  private void audit() {
    List<String> problems = new ArrayList<>();
    List<ObjectInfo> tokens = new ArrayList<>();
    try (Snapshot snapshot = session.snapshot()) {
      for (BucketDetails bucket : snapshot.describeBuckets(prefix)) {
        String name = bucket.info().name();
        List<ObjectInfo> objects = snapshot.list(ListQuery.of(name)).objects();
        long bytes = objects.stream().mapToLong(ObjectInfo::size).sum();
        if (!bucket
                .totals()
                .equals(
                    Optional.of(
                        new BucketDetails.Totals(objects.size(), BigInteger.valueOf(bytes))))
            || objects.size() > QUOTA_OBJECTS
            || bytes > QUOTA_BYTES
            || ids.computeIfAbsent(name, _ -> bucket.id()) != bucket.id()) {
          problems.add("at index %d, %s holds %s".formatted(snapshot.index(), bucket, objects));
        }
        objects.stream().filter(object -> object.key().startsWith(TOKEN)).forEach(tokens::add);
      }
      long distinct =
          tokens.stream().map(token -> token.key().charAt(TOKEN.length())).distinct().count();
      if (tokens.size() != TOKENS
          || distinct != TOKENS
          || !tokens.stream().allMatch(token -> token.modified().equals(TOKEN_TIME))) {
        problems.add("at index %d, the tokens are %s".formatted(snapshot.index(), tokens));
      }
    }
    recorder.record(new Event.Audit("totals, quotas and tokens", String.join("; ", problems)));
  }

  private static PutOp tokenAt(String key) {
    return PutOp.of(key, 10, "token").modified(TOKEN_TIME);
  }
}
