package quarry.meta.faults.workload;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.CopyOp;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Upload;
import quarry.meta.client.Uploads;
import quarry.meta.client.VersionListPage;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.UploadPage;

/**
 * Lets clients put, upload, copy, move and delete a few keys of two buckets that count blobs, while
 * a collector follows them. At a snapshot, each blob that the collector has met must be held, be
 * announced free once, or be a part that soon is. That holds whichever writes took effect, so their
 * outcomes are not recorded. The second bucket keeps versions.
 */
final class BlobRaces implements Actor {
  static final Duration PERIOD = Duration.ofMillis(200);

  private static final int RACERS = 4;
  private static final int CALLS_PER_RACER = 4;
  private static final int KEYS = 4;
  private static final int KEPT_PUTS = 64;

  /** Log entries, of which an idle leader makes one a second, and a busy one hundreds. */
  private static final int ENTRIES_TO_FREE_A_PART = 5000;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Recorder recorder;
  private final SplittableRandom seeds;
  private final QuarryClient client;
  private final Session session;
  private final List<String> buckets;

  // What the collector knows. Only `unfreed` starts from a snapshot.
  private final Set<ByteString> unfreed = new HashSet<>();
  private final Set<ByteString> freed = new HashSet<>();
  private final Deque<ChangeEntry> unjudged = new ArrayDeque<>();
  private @Nullable ChangeStream stream;

  /**
   * The parts that were sent, and for those that were stored an index at which each was held.
   * Racers add to them.
   */
  private final Set<ByteString> sentParts = ConcurrentHashMap.newKeySet();

  private final Map<ByteString, Long> storedParts = new ConcurrentHashMap<>();

  /**
   * Earlier puts, which racers send again as late retries. Most name a blob that is free by then.
   */
  private final AtomicReferenceArray<@Nullable PutOp> sentPuts =
      new AtomicReferenceArray<>(KEPT_PUTS);

  BlobRaces(String stem, QuarryClient client, Recorder recorder, SplittableRandom seeds) {
    this.recorder = recorder;
    this.seeds = seeds;
    this.client = client;
    this.session = client.newSession().withTimeout(TIMEOUT).withObjectModel();
    this.buckets = List.of(stem + "-blobs-0", stem + "-blobs-1");
  }

  @Override
  public void step() {
    ChangeStream changes = stream;
    if (changes == null) {
      Races.attempt(this::start);
      return;
    }
    Races.run(RACERS, CALLS_PER_RACER, seeds, this::write);
    Races.attempt(() -> audit(changes));
  }

  /** Safe to repeat. */
  private void start() {
    for (String bucket : buckets) {
      if (session.statBucket(bucket).isEmpty()) {
        session.createBucket(bucket, BucketUpdate.of().countBlobs(true));
      }
    }
    try (Snapshot snapshot = session.snapshot()) {
      unfreed.clear();
      unfreed.addAll(held(snapshot));
      unjudged.clear();
      storedParts.clear();
      stream = session.changesAfter(snapshot.cursor()).knowing(ChangeKinds.OF_FOURTH_LEVEL);
    }
  }

  private void write(RandomGenerator random) {
    String here = buckets.get(random.nextInt(2));
    String there = buckets.get(random.nextInt(2));
    String key = "k" + random.nextInt(KEYS);
    String other = "k" + random.nextInt(KEYS);
    switch (random.nextInt(13)) {
      case 10, 11 -> prune(key, random);
      case 12 ->
          session.updateBucket(
              buckets.getLast(),
              random.nextBoolean()
                  ? BucketUpdate.of().enableVersioning()
                  : BucketUpdate.of().suspendVersioning());
      case 7, 8 -> upload(here, key, random);
      case 0, 1 -> {
        PutOp put = PutOp.of(key, 10, "e").newLocation(newLocation(random), client.birthToken());
        sentPuts.set(random.nextInt(KEPT_PUTS), put);
        session.put(here, put);
      }
      case 9 -> {
        PutOp late = sentPuts.get(random.nextInt(KEPT_PUTS));
        if (late != null) {
          session.put(here, late);
        }
      }
      case 2, 3 -> session.copy(here, CopyOp.of(other, key).from(there));
      case 4 ->
          session.batch(
              here, List.of(CopyOp.of(other, key).from(there), DeleteOp.of(other).in(there)));
      case 5 -> session.rename(here, key, other);
      default -> session.delete(here, key);
    }
  }

  /** Deletes about half of a key's versions. */
  private void prune(String key, RandomGenerator random) {
    List<DeleteOp> deletes =
        session.versions().list(ListQuery.of(buckets.getLast()).prefix(key)).versions().stream()
            .filter(_ -> random.nextBoolean())
            .map(version -> DeleteOp.of(key).versionId(version.id()))
            .toList();
    if (!deletes.isEmpty()) {
      session.batch(buckets.getLast(), deletes);
    }
  }

  /** Goes on with an open upload, in a race with whoever else does, or begins one. */
  private void upload(String bucket, String key, RandomGenerator random) {
    Uploads uploads = session.uploads();
    UploadPage open = uploads.list(bucket, key).iterator().next();
    Upload upload =
        open.getUploadsCount() == 0
            ? uploads.begin(bucket, PutOp.of(key, 0, ""))
            : new Upload(bucket, key, open.getUploads(0).getUploadId());
    for (int i = 0; i < 2; i++) {
      ByteString blob = newLocation(random);
      sentParts.add(blob);
      Part.Builder part =
          Part.newBuilder()
              .setNumber(random.nextInt(1, 4))
              .setSize(7)
              .setEtag(blob.toStringUtf8())
              .setLocation(blob);
      storedParts.put(blob, uploads.putNewPart(upload, part.build(), client.birthToken()).index());
    }
    List<Part> parts = uploads.parts(upload).getPartsList();
    switch (random.nextInt(4)) {
      case 0 -> uploads.abort(upload);
      case 1, 2 ->
          uploads.complete(
              upload,
              CompleteOp.of("whole", parts.subList(random.nextInt(parts.size()), parts.size())));
      default -> {}
    }
  }

  private static ByteString newLocation(RandomGenerator random) {
    return ByteString.copyFromUtf8(Long.toHexString(random.nextLong()));
  }

  private void audit(ChangeStream changes) {
    long index;
    Set<ByteString> held;
    try (Snapshot snapshot = session.snapshot()) {
      index = snapshot.index();
      held = held(snapshot);
    }
    try {
      while (changes.cursor().index() < index) {
        unjudged.addAll(changes.next(TIMEOUT));
      }
    } catch (QuarryException e) {
      stream = e.code() == ErrorCode.CURSOR_COMPACTED ? null : changes;
      return;
    }
    List<String> problems = new ArrayList<>();
    while (!unjudged.isEmpty() && unjudged.getFirst().getIndex() <= index) {
      unjudged.removeFirst().getChangesList().stream()
          .filter(change -> buckets.contains(change.getBucket()))
          .forEach(change -> collect(change, problems));
    }
    checkParts(index, held, problems);
    held.removeAll(sentParts);
    unfreed.removeAll(sentParts);
    if (!held.equals(unfreed)) {
      problems.add(
          "at index %d, %s are held, but %s are not free"
              .formatted(index, names(held), names(unfreed)));
    }
    recorder.record(new Event.Audit("freed blobs", String.join("; ", problems)));
  }

  private void checkParts(long index, Set<ByteString> held, List<String> problems) {
    storedParts.keySet().removeIf(freed::contains);
    for (ByteString blob : held) {
      if (freed.contains(blob)) {
        problems.add("at index %d, %s is held and free".formatted(index, blob.toStringUtf8()));
      } else if (sentParts.contains(blob)) {
        storedParts.put(blob, index);
      }
    }
    storedParts.forEach(
        (blob, heldAt) -> {
          if (index - heldAt > ENTRIES_TO_FREE_A_PART) {
            problems.add(
                "the part %s has leaked since index %d".formatted(blob.toStringUtf8(), heldAt));
          }
        });
  }

  private void collect(Change change, List<String> problems) {
    ByteString taken = change.getAfter().getLocation();
    if (freed.contains(taken)) {
      problems.add("a free blob is taken by " + change);
    } else if (!taken.isEmpty()) {
      unfreed.add(taken);
    }
    for (ByteString blob : change.getFreesList()) {
      if (!(unfreed.remove(blob) || sentParts.contains(blob)) || !freed.add(blob)) {
        problems.add("a blob is freed again by " + change);
      }
    }
  }

  private Set<ByteString> held(Snapshot snapshot) {
    Set<ByteString> held = new HashSet<>();
    List<PartPage> pages = new ArrayList<>();
    for (String bucket : buckets) {
      for (VersionListPage page : snapshot.versions().listAll(ListQuery.of(bucket).fullRecords())) {
        for (ObjectVersion version : page.versions()) {
          if (version.object().partCount() > 0) {
            pages.add(snapshot.uploads().partsOfVersion(bucket, version.key(), version.id()));
          } else if (!version.isDeleteMarker()) {
            held.add(version.object().location());
          }
        }
      }
      for (UploadPage page : snapshot.uploads().list(bucket, "")) {
        page.getUploadsList()
            .forEach(
                open ->
                    pages.add(
                        snapshot
                            .uploads()
                            .parts(
                                new Upload(
                                    bucket, open.getKey().toStringUtf8(), open.getUploadId()))));
      }
    }
    pages.forEach(page -> page.getPartsList().forEach(part -> held.add(part.getLocation())));
    return held;
  }

  private static List<String> names(Set<ByteString> blobs) {
    return blobs.stream().map(ByteString::toStringUtf8).sorted().toList();
  }
}
