package quarry.meta.faults.workload;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Receipt;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;

/**
 * Lets clients put, delete and prune a few keys of a versioned bucket. A snapshot must then have
 * each version that was acknowledged and that nobody has tried to remove, in the order of the log.
 * It must have none whose removal was acknowledged, no put twice or altered, and a plain listing
 * and totals that follow from the versions.
 */
final class VersionRaces implements Actor {
  static final Duration PERIOD = Duration.ofMillis(200);

  private static final int RACERS = 6;
  private static final int CALLS_PER_RACER = 4;
  private static final int KEYS = 3;

  /** It gets a third of the calls, and is pruned so little that it keeps some 300 versions. */
  private static final String LONG_KEY = "long";

  private static final String NOTE = "note";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A marker's etag is empty. */
  private record Acknowledged(String etag, long index) {}

  private final Recorder recorder;
  private final SplittableRandom seeds;
  private final Session session;
  private final String bucket;

  // All by key and id.
  private final Map<List<String>, Acknowledged> made = new ConcurrentHashMap<>();
  private final Set<List<String>> doomed = ConcurrentHashMap.newKeySet();
  private final Set<List<String>> removed = ConcurrentHashMap.newKeySet();

  private boolean hasBucket;

  VersionRaces(String stem, QuarryClient client, Recorder recorder, SplittableRandom seeds) {
    this.recorder = recorder;
    this.seeds = seeds;
    this.session = client.newSession().withTimeout(TIMEOUT);
    this.bucket = stem + "-versions";
  }

  @Override
  public void step() {
    if (!hasBucket) {
      Races.attempt(this::createBucket);
      return;
    }
    Races.run(RACERS, CALLS_PER_RACER, seeds, this::write);
    Races.attempt(this::audit);
  }

  private void createBucket() {
    if (session.statBucket(bucket).isEmpty()) {
      session.createBucket(bucket, BucketUpdate.of().enableVersioning());
    }
    hasBucket = true;
  }

  private void write(RandomGenerator random) {
    String key = random.nextInt(3) == 0 ? LONG_KEY : "k" + random.nextInt(KEYS);
    if (random.nextInt(4) == 0) {
      prune(key, random);
      return;
    }
    String etag = random.nextInt(4) == 0 ? "" : "e" + random.nextLong();
    Receipt receipt =
        etag.isEmpty() ? session.delete(bucket, key) : session.put(bucket, put(key, etag, random));
    made.put(
        List.of(key, receipt.versionId().orElse("none")), new Acknowledged(etag, receipt.index()));
  }

  private static PutOp put(String key, String etag, RandomGenerator random) {
    return PutOp.of(key, random.nextInt(1000), etag).metadata(NOTE, noteOf(etag));
  }

  /** Of up to 2,000 bytes, since replicas treat short and long records differently. */
  private static String noteOf(String etag) {
    int hash = etag.hashCode();
    return etag.repeat(Math.floorMod(hash, hash % 2 == 0 ? 8 : 96));
  }

  private void prune(String key, RandomGenerator random) {
    List<List<String>> names =
        session.versions().list(ListQuery.of(bucket).prefix(key)).versions().stream()
            .filter(_ -> random.nextInt(key.equals(LONG_KEY) ? 100 : 3) == 0)
            .map(VersionRaces::nameOf)
            .toList();
    if (!names.isEmpty()) {
      doomed.addAll(names);
      session.batch(
          bucket, names.stream().map(name -> DeleteOp.of(key).versionId(name.getLast())).toList());
      removed.addAll(names);
    }
  }

  private void audit() {
    List<String> problems = new ArrayList<>();
    List<ObjectVersion> versions = new ArrayList<>();
    try (Snapshot snapshot = session.snapshot()) {
      snapshot
          .versions()
          .listAll(ListQuery.of(bucket).maxKeys(Math.max(7, made.size() / 8)).fullRecords())
          .forEach(page -> versions.addAll(page.versions()));
      List<ObjectVersion> objects =
          versions.stream().filter(version -> !version.isDeleteMarker()).toList();
      objects.stream()
          .map(ObjectVersion::object)
          .filter(object -> !object.userMetadata().equals(Map.of(NOTE, noteOf(object.etag()))))
          .forEach(object -> problems.add(object + " has other metadata than was put"));
      List<String> listed =
          snapshot.list(ListQuery.of(bucket)).objects().stream().map(ObjectInfo::etag).toList();
      BucketDetails.Totals totals =
          new BucketDetails.Totals(
              objects.size(),
              BigInteger.valueOf(
                  objects.stream().mapToLong(version -> version.object().size()).sum()));
      if (!listed.equals(
              objects.stream()
                  .filter(ObjectVersion::isLatest)
                  .map(version -> version.object().etag())
                  .toList())
          || !snapshot.describeBuckets(bucket).getFirst().totals().equals(Optional.of(totals))
          || objects.stream().map(version -> version.object().etag()).distinct().count()
              != objects.size()) {
        problems.add(
            "at index %d, the objects %s, the totals or a repeated put disagree with %s"
                .formatted(snapshot.index(), listed, versions));
      }
    }
    compareWithAnswers(versions, problems);
    recorder.record(new Event.Audit("versions", String.join("; ", problems)));
  }

  private void compareWithAnswers(List<ObjectVersion> versions, List<String> problems) {
    Set<List<String>> missing = new HashSet<>(made.keySet());
    Map<String, Long> indexOfNewer = new HashMap<>();
    for (ObjectVersion version : versions) {
      Acknowledged told = made.get(nameOf(version));
      Long newer = indexOfNewer.putIfAbsent(version.key(), Long.MAX_VALUE);
      if (removed.contains(nameOf(version))
          || version.isLatest() != (newer == null)
          || (told != null
              && (!told.etag.equals(version.object().etag())
                  || (newer != null && told.index > newer)))) {
        problems.add(
            "%s is listed, out of place or after its removal; its writer was told %s"
                .formatted(version, told));
      } else if (told != null) {
        indexOfNewer.put(version.key(), told.index);
      }
      missing.remove(nameOf(version));
    }
    missing.removeAll(doomed);
    if (!missing.isEmpty()) {
      problems.add("the acknowledged versions " + missing + " are gone");
    }
    made.keySet().removeAll(removed);
  }

  private static List<String> nameOf(ObjectVersion version) {
    return List.of(version.key(), version.id());
  }
}
