package quarry.meta.faults.workload;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Step;

/**
 * The run's keys, and random requests on them. A few hot folders make clients collide, and many
 * cold ones keep a lost write missing and give checkpoints some size. Thread-safe.
 */
sealed class Keyspace permits WideKeyspace {
  private static final int BUCKETS = 4;
  private static final int FOLDERS = 2000;
  private static final int HOT_FOLDERS = 8;
  private static final int LOCATION_BYTES = 48;
  private static final List<String> NAMES =
      List.of("a", "a0", "b", "d/x", "d/y", "d0", "e/f/x", "e/z");
  private static final List<String> CLASSES = List.of("STANDARD", "GLACIER");

  /** A top-level folder. Its name ends with a slash. */
  record Folder(String bucket, String name) {}

  final List<String> buckets;
  final List<Folder> folders;
  private final List<String> names;
  private final AtomicLong etags = new AtomicLong();

  /** Guesses, so that some conditional writes succeed. */
  private final Map<String, Item> recent = new ConcurrentHashMap<>();

  Keyspace(String runId) {
    this(
        IntStream.range(0, BUCKETS).mapToObj(n -> "faults-" + runId + "-" + n).toList(),
        FOLDERS,
        n -> "f" + n + "/",
        NAMES);
  }

  Keyspace(
      List<String> buckets, int folderCount, IntFunction<String> folderName, List<String> names) {
    this.buckets = buckets;
    this.names = names;
    folders =
        IntStream.range(0, folderCount)
            .mapToObj(n -> new Folder(buckets.get(n % buckets.size()), folderName.apply(n)))
            .toList();
  }

  static <T> T any(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  Folder folder(RandomGenerator random) {
    return folders.get(random.nextInt(random.nextInt(3) == 0 ? folders.size() : HOT_FOLDERS));
  }

  /** Distinct keys of a folder. */
  List<String> keys(Folder folder, int count, RandomGenerator random) {
    List<String> shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled, random);
    return shuffled.stream().limit(count).map(name -> folder.name + name).toList();
  }

  List<Step> fill(Folder folder, RandomGenerator random) {
    return names.stream().map(name -> put(folder.name + name, random)).toList();
  }

  List<Step> write(Folder folder, RandomGenerator random) {
    List<String> keys = keys(folder, random.nextInt(2, 6), random);
    Step rename = Step.rename(keys.get(0), keys.get(1));
    return switch (random.nextInt(10)) {
      case 0 -> List.of(random.nextBoolean() ? ifRecentVersion(rename) : rename);
      case 1 -> List.of(rename.onlyIfAbsent());
      case 2, 3 -> batch(keys, random);
      default -> List.of(step(keys.getFirst(), random.nextBoolean(), random));
    };
  }

  Query query(Folder folder, RandomGenerator random) {
    String prefix = random.nextInt(8) == 0 ? "" : folder.name;
    String after = random.nextInt(3) == 0 ? keys(folder, 1, random).getFirst() : "";
    int maxKeys = random.nextInt(3) == 0 ? random.nextInt(1, 5) : names.size() + 1;
    return new Query(
        folder.bucket,
        prefix,
        random.nextBoolean() ? "/" : "",
        after,
        maxKeys,
        random.nextBoolean());
  }

  void saw(Item item) {
    recent.put(item.key(), item);
  }

  String storageClass(String key, RandomGenerator random) {
    return any(CLASSES, random);
  }

  /** Always holds a put, whose etag tells the batch from every other. */
  private List<Step> batch(List<String> keys, RandomGenerator random) {
    List<Step> steps = new ArrayList<>(List.of(put(keys.getFirst(), random)));
    boolean renames = keys.size() > 2 && random.nextBoolean();
    if (renames) {
      steps.add(Step.rename(keys.get(1), keys.get(2)));
    }
    keys.stream()
        .skip(renames ? 3 : 1)
        .forEach(key -> steps.add(step(key, random.nextInt(5) == 0, random)));
    Collections.shuffle(steps, random);
    return steps;
  }

  final Step step(String key, boolean conditional, RandomGenerator random) {
    Step step = random.nextInt(4) == 0 ? Step.delete(key) : put(key, random);
    if (!conditional) {
      return step;
    }
    if (step.item() != null && random.nextBoolean()) {
      return step.onlyIfAbsent();
    }
    Item seen = recent.get(key);
    return random.nextBoolean()
        ? ifRecentVersion(step)
        : step.onlyIfMatch(seen == null ? "none" : seen.etag());
  }

  private Step ifRecentVersion(Step step) {
    Item seen = recent.get(step.key());
    return step.onlyIfVersion(seen == null ? 0 : seen.version());
  }

  final Step put(String key, RandomGenerator random) {
    byte[] location = new byte[LOCATION_BYTES];
    random.nextBytes(location);
    // Two workloads on one cluster may have one seed, but their objects must share no blob.
    ByteBuffer.wrap(location).putInt(buckets.getFirst().hashCode());
    return Step.put(
        new Item(
            key,
            "e" + etags.incrementAndGet(),
            random.nextLong(1L << random.nextInt(32)),
            storageClass(key, random),
            Base64.getEncoder().encodeToString(location),
            0));
  }
}
