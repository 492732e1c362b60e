package quarry.meta.acceptance;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.CopyOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.RenameOp;
import quarry.meta.client.Upload;
import quarry.meta.protocol.wire.Part;

/** Random programs around a mass delete in a few buckets, and what they leave behind. */
final class UndoHistory {
  record ObjectName(String bucket, String name) implements Comparable<ObjectName> {
    @Override
    public int compareTo(ObjectName other) {
      return toString().compareTo(other.toString());
    }

    @Override
    public String toString() {
      return bucket + "/" + name;
    }
  }

  final List<String> buckets;

  /** Each object has one blob, as its location or its only part, and that name as its etag. */
  final Map<ObjectName, String> live = new TreeMap<>();

  /** The keys whose last write is a delete that is to be undone. */
  final Map<ObjectName, String> lost = new TreeMap<>();

  /** The blobs that have had a second holder. */
  final Set<String> passedOn = new HashSet<>();

  /** The blobs whose last holder went on purpose, with the {@link #ruleOf} its bucket. */
  final Map<String, String> freed = new HashMap<>();

  final Set<String> removed = new HashSet<>();

  /** The names that now belong to somebody else. */
  final Set<String> taken = new HashSet<>();

  /** The names of which the deletes took two buckets with different owners. */
  final Set<String> ambiguous = new HashSet<>();

  long afterIndex;
  long throughIndex;

  private final QuarryClient client;
  private final Random random;
  private boolean isInWindow;
  private int blobs;

  UndoHistory(QuarryClient client, int seed) {
    this.client = client;
    this.random = new Random(seed);
    this.buckets = IntStream.range(0, 4).mapToObj(i -> "seed-" + seed + "-" + i).toList();
  }

  BucketUpdate propertiesOf(String bucket) {
    return BucketUpdate.of()
        .owner(bucket)
        .quotaObjects(100)
        .setting("policy", ByteString.copyFromUtf8(bucket))
        .countBlobs(bucket.endsWith("3"));
  }

  /** Holders may share a blob if their buckets have the same rule, unless it is "sole". */
  String ruleOf(String bucket) {
    BucketDetails details = client.describeBucket(bucket).value();
    return details.countsBlobs() ? "counted" : details.usesObjectModel() ? "shared" : "sole";
  }

  void fill() {
    buckets.forEach(bucket -> client.createBucket(bucket, propertiesOf(bucket)));
    steps(10);
  }

  void massDelete() {
    afterIndex = client.readIndex();
    isInWindow = true;
    steps(10);
    for (String bucket : buckets) {
      if (random.nextInt(3) > 0) {
        live.keySet().stream()
            .filter(key -> key.bucket.equals(bucket))
            .toList()
            .forEach(this::delete);
        maybeRemove(bucket);
      }
      steps(1);
    }
    isInWindow = false;
    throughIndex = client.readIndex();
  }

  /** What clients do before the export, or between it and the import. */
  void goOn(boolean mayMove) {
    for (String bucket : buckets) {
      if (removed.contains(bucket) && random.nextInt(4) == 0) {
        removed.remove(bucket);
        if (random.nextBoolean()) {
          client.createBucket(bucket, propertiesOf(bucket));
        } else {
          client.createBucket(bucket);
          taken.add(bucket);
        }
      }
    }
    for (int i = 0; i < 4; i++) {
      step(mayMove ? 10 : 5);
    }
  }

  private void maybeRemove(String bucket) {
    if (random.nextBoolean()) {
      client.deleteBucket(bucket);
      removed.add(bucket);
      if (random.nextInt(5) == 0) {
        client.createBucket(bucket);
        client.deleteBucket(bucket);
        ambiguous.add(bucket);
      }
    }
  }

  private void steps(int count) {
    for (int i = 0; i < count; i++) {
      step(10);
    }
  }

  private void step(int kinds) {
    ObjectName to =
        new ObjectName(buckets.get(random.nextInt(buckets.size())), "k" + random.nextInt(3));
    List<ObjectName> sources = live.keySet().stream().filter(key -> !key.equals(to)).toList();
    int kind = random.nextInt(sources.isEmpty() ? 3 : kinds);
    if (removed.contains(to.bucket)) {
      return;
    } else if (kind < 3) {
      write(to, to.bucket + "/blob-" + blobs++, kind == 0);
    } else if (kind < 5) {
      delete(to);
    } else {
      handOn(sources.get(random.nextInt(sources.size())), to, kind == 5);
    }
  }

  private void handOn(ObjectName from, ObjectName to, boolean byLeader) {
    String blob = String.valueOf(live.get(from));
    if (byLeader && from.bucket.equals(to.bucket)) {
      client.withObjectModel().rename(to.bucket, RenameOp.of(from.name, to.name));
      live.remove(from);
      store(to, blob);
    } else if (byLeader
        && ruleOf(from.bucket).equals("counted") == ruleOf(to.bucket).equals("counted")) {
      client.withObjectModel().copy(to.bucket, CopyOp.of(from.name, to.name).from(from.bucket));
      passedOn.add(blob);
      store(to, blob);
    } else if (live.values().stream().filter(blob::equals).count() == 1) {
      try {
        write(to, blob, random.nextInt(4) == 0);
      } catch (QuarryException e) {
        if (String.valueOf(e.getMessage()).contains("has no countBlobs")) {
          return; // Only a blob that an import brought can leave the buckets that count.
        }
        throw e;
      }
      passedOn.add(blob);
      delete(from);
    }
  }

  /** The first bucket gets no upload, so that it is seldom marked. */
  private void write(ObjectName key, String blob, boolean asPart) {
    ByteString location = ByteString.copyFromUtf8(blob);
    if (asPart && !key.bucket.endsWith("0")) {
      Part part =
          Part.newBuilder().setNumber(1).setSize(1).setEtag("e").setLocation(location).build();
      Upload upload = client.uploads().begin(key.bucket, PutOp.of(key.name, 0, ""));
      try {
        client.forImport().uploads().putPart(upload, part);
      } catch (QuarryException e) {
        client.uploads().abort(upload);
        throw e;
      }
      client.uploads().complete(upload, CompleteOp.of(blob, List.of(part)));
    } else {
      try {
        client
            .withObjectModel()
            .put(
                key.bucket, PutOp.of(key.name, 1, blob).newLocation(location, client.birthToken()));
      } catch (QuarryException e) {
        if (!String.valueOf(e.getMessage()).contains("announced as free")) {
          throw e;
        }
        write(key, blob, true); // Only an import's write can bring a freed blob back.
        return;
      }
    }
    store(key, blob);
  }

  private void store(ObjectName key, String blob) {
    lost.remove(key);
    String old = live.put(key, blob);
    if (old != null) {
      drop(key, old);
    }
  }

  private void delete(ObjectName key) {
    client.withObjectModel().delete(key.bucket, key.name);
    String old = live.remove(key);
    if (!isInWindow) {
      lost.remove(key);
    }
    if (old != null && isInWindow) {
      lost.put(key, old);
    } else if (old != null) {
      drop(key, old);
    }
  }

  private void drop(ObjectName key, String blob) {
    if (!live.containsValue(blob)) {
      freed.put(blob, ruleOf(key.bucket));
    }
  }
}
