package quarry.meta.simulation.check;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.namespace.LoggedChanges;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Write;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/** The committed log, as first seen on any node, and the objects that exist at each index. */
public final class History {
  /**
   * The namespace at one index.
   *
   * @param objects by {@link #path}
   * @param configs of the buckets that have one
   * @param old the old versions and delete markers of each path, by rank
   */
  public record Contents(
      Set<String> buckets,
      NavigableMap<String, ObjectRecord> objects,
      Map<String, BucketConfig> configs,
      ModelUploads uploads,
      Map<String, NavigableMap<Long, ObjectRecord>> old) {
    Contents after(Change change, ModelUploads.Sent sent) {
      Contents next =
          new Contents(
              new TreeSet<>(buckets),
              new TreeMap<>(objects),
              new TreeMap<>(configs),
              change.getKind() == Change.Kind.UPLOAD
                  ? uploads.after(change, sent)
                  : uploads.afterObject(change, sent),
              new TreeMap<>(old));
      String path = path(change.getBucket(), change.getKey());
      switch (change.getKind()) {
        case BUCKET_CREATED -> next.buckets.add(change.getBucket());
        case BUCKET_DELETED -> next.buckets.remove(change.getBucket());
        case BUCKET_UPDATED ->
            next.configs.compute(
                change.getBucket(),
                (_, _) -> change.hasConfigAfter() ? change.getConfigAfter() : null);
        case UPLOAD, PARTS_FREED -> {}
        case OLD_VERSION -> {
          NavigableMap<Long, ObjectRecord> versions = new TreeMap<>(oldAt(path));
          versions.compute(
              ExactVersions.rankIn(change), (_, _) -> change.hasAfter() ? change.getAfter() : null);
          next.old.compute(path, (_, _) -> versions.isEmpty() ? null : versions);
        }
        default ->
            next.objects.compute(path, (_, _) -> change.hasAfter() ? change.getAfter() : null);
      }
      return next;
    }

    /** The objects of a bucket, in order. */
    NavigableMap<String, ObjectRecord> in(String bucket) {
      return objects.subMap(bucket + "/", true, bucket + "0", false);
    }

    NavigableMap<Long, ObjectRecord> oldAt(String path) {
      return old.getOrDefault(path, Collections.emptyNavigableMap());
    }

    /** A key's current object, old versions and markers, newest first. */
    public List<ObjectRecord> versionsOf(String bucket, ByteString key) {
      String path = path(bucket, key);
      return Stream.concat(
              Stream.ofNullable(objects.get(path)), oldAt(path).reversed().values().stream())
          .toList();
    }

    /** The default record if the key has no such version, or if that is a marker. */
    ObjectRecord version(String bucket, ByteString key, long id) {
      return versionsOf(bucket, key).stream()
          .filter(each -> each.getVersionId() == id && !each.getDeleteMarker())
          .findAny()
          .orElse(ObjectRecord.getDefaultInstance());
    }

    /** What a bucket is billed for: its objects and their old versions. */
    List<ObjectRecord> storedIn(String bucket) {
      return Stream.concat(
              in(bucket).values().stream(), oldIn(bucket).filter(each -> !each.getDeleteMarker()))
          .toList();
    }

    private Stream<ObjectRecord> oldIn(String bucket) {
      return old.entrySet().stream()
          .filter(key -> key.getKey().startsWith(bucket + "/"))
          .flatMap(key -> key.getValue().values().stream());
    }

    boolean isEmpty(String bucket) {
      return in(bucket).isEmpty()
          && oldIn(bucket).findAny().isEmpty()
          && uploads.in(bucket).findAny().isEmpty();
    }

    public BucketConfig config(String bucket) {
      return configs.getOrDefault(bucket, BucketConfig.getDefaultInstance());
    }

    /** Open uploads count too. */
    long bytesIn(String bucket) {
      return storedIn(bucket).stream().mapToLong(ObjectRecord::getSize).sum()
          + uploads.in(bucket).mapToLong(ModelUploads.Open::bytes).sum();
    }

    boolean holds(ByteString blob) {
      return buckets.stream().flatMap(this::blobsIn).anyMatch(blob::equals);
    }

    /** The locations of a bucket's records and parts. */
    Stream<ByteString> blobsIn(String bucket) {
      Stream<Part> parts =
          Stream.concat(
              storedIn(bucket).stream().flatMap(object -> uploads.partsOf(object).stream()),
              uploads.in(bucket).flatMap(upload -> upload.parts().values().stream()));
      return Stream.concat(
              storedIn(bucket).stream().map(ObjectRecord::getLocation),
              parts.map(Part::getLocation))
          .filter(blob -> !blob.isEmpty());
    }

    /** Returns what a copy into a bucket reads. */
    ObjectRecord sourceOf(Copy copy, String bucket) {
      String from = copy.hasFromBucket() ? copy.getFromBucket() : bucket;
      return copy.hasVersionId()
          ? version(from, copy.getKey(), copy.getVersionId())
          : get(from, copy.getKey());
    }

    /** Empty for a missing object. */
    String etag(String bucket, ByteString key) {
      return get(bucket, key).getEtag();
    }

    /** The default record, whose version is 0, for a missing object. */
    public ObjectRecord get(String bucket, ByteString key) {
      return objects.getOrDefault(path(bucket, key), ObjectRecord.getDefaultInstance());
    }
  }

  /**
   * One committed entry.
   *
   * @param timeMs the log's time, which only an entry with a payload moves
   * @param stages the contents before its first change, and after each
   */
  record Step(long hash, long seenAt, long timeMs, List<Change> changes, List<Contents> stages) {}

  private final World world;
  private final List<Step> steps = new ArrayList<>();
  private final ModelUploads.Sent sent = new ModelUploads.Sent();
  private Membership membership;

  History(World world, Membership founders) {
    this.world = world;
    this.membership = founders;
    steps.add(
        new Step(
            0,
            0,
            0,
            List.of(),
            List.of(
                new Contents(Set.of(), new TreeMap<>(), Map.of(), ModelUploads.NONE, Map.of()))));
  }

  static String path(String bucket, ByteString key) {
    return bucket + "/" + key.toStringUtf8();
  }

  public long lastIndex() {
    return steps.size() - 1L;
  }

  /** The newest committed membership. */
  public Membership membership() {
    return membership;
  }

  public long hashAt(long index) {
    return step(index).hash();
  }

  /** The log's time. */
  public long timeMs() {
    return steps.getLast().timeMs();
  }

  public boolean isAtSecondLevel() {
    return membership.getFormatLevel() >= FormatLevel.SECOND;
  }

  public boolean isAtThirdLevel() {
    return membership.getFormatLevel() >= FormatLevel.THIRD;
  }

  public boolean isAtFourthLevel() {
    return membership.getFormatLevel() >= FormatLevel.FOURTH;
  }

  public Contents contentsAt(long index) {
    return step(index).stages().getLast();
  }

  Step step(long index) {
    Violation.unless(
        index <= lastIndex(), OneHistory.NAME, () -> "index " + index + " was never committed");
    return steps.get((int) index);
  }

  /** The highest index that was known to be committed before a time. */
  long indexBefore(long time) {
    int index = steps.size() - 1;
    while (index > 0 && steps.get(index).seenAt() >= time) {
      index--;
    }
    return index;
  }

  void onSubmitted(Write write) {
    sent.add(write);
  }

  Step add(Entry entry) {
    List<Change> changes =
        entry.getKind() == Entry.Kind.DATA ? LoggedChanges.of(entry.getPayload()) : List.of();
    long timeMs = timeMs();
    if (entry.getKind() == Entry.Kind.DATA) {
      Payload payload = Payload.decode(entry.getPayload());
      EntryLevels.check(entry.getIndex(), payload, membership.getFormatLevel());
      timeMs = payload.totals().timeMs();
    }
    List<Contents> stages = new ArrayList<>(List.of(contentsAt(lastIndex())));
    changes.forEach(change -> stages.add(stages.getLast().after(change, sent)));
    if (entry.getKind() == Entry.Kind.MEMBERSHIP) {
      membership = HashChain.membershipOf(entry);
    }
    steps.add(new Step(entry.getHash(), world.now(), timeMs, changes, stages));
    return steps.getLast();
  }
}
