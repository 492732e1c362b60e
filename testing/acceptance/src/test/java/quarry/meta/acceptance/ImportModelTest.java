package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.acceptance.OldStore.Event;
import quarry.meta.acceptance.OldStore.Item;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.protocol.wire.Part;

/**
 * Imports the random history of an {@link OldStore}, cut into files at random. After each command,
 * every key is right, or else is unchanged and reported.
 */
@Tag("slow")
class ImportModelTest {
  /** With this skew, the store's clock stays within the minute that counts as the present. */
  private static final int SKEW_MS = 20_000;

  private static final long LONG_AGO_MS = 1_600_000_000_000L;
  private static final int COMMANDS = 5;
  private static final Pattern REPORT = Pattern.compile("([^/\\s]+:\\d+): not imported");

  @TempDir private static Path dir;
  private static LocalCluster cluster;
  private static QuarryClient client;

  /** The key of each line of each file. */
  private final Map<String, String> keysByPlace = new HashMap<>();

  private final StringBuilder notices = new StringBuilder();
  private final String bucket = "model-" + UUID.randomUUID();

  /** Holds the key "a" of each folder. */
  private String bucketOfA = bucket;

  /** Not the shared cluster, whose other readers know nothing of counted blobs. */
  @BeforeAll
  static void start() throws Exception {
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(1).listeners(0);
    cluster = LocalCluster.start(spec.small().withoutLedgerview());
    client = QuarryClient.builder(cluster.describe().addresses()).build();
  }

  @AfterAll
  static void stop() throws Exception {
    client.close();
    cluster.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  static IntStream evenSeeds() {
    return seeds().filter(seed -> seed % 2 == 0);
  }

  static IntStream fewSeeds() {
    return IntStream.range(0, 8);
  }

  /** Follows docs/guides/object-store.md. With an odd seed, the files' times are whole seconds. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aLiveMigrationEndsRightAndUndoesNoClientsWrite(int seed) throws IOException {
    migrate(seed, seed % 2 == 0 ? 1 : 1000, seed % 2 == 0);
  }

  /** The even seeds again, with outdated rows that read as undeletes, and so may be reported. */
  @ParameterizedTest
  @MethodSource("evenSeeds")
  void aLiveMigrationFromPlainRowsEndsRight(int seed) throws IOException {
    migrate(seed, 1, false);
  }

  private void migrate(int seed, int unitMs, boolean provesOrder) throws IOException {
    Random random = new Random(seed);
    client.createBucket(bucket, BucketUpdate.of().countBlobs(true));
    ChangeStream stream = client.withObjectModel().changesAfter(client.cursor());
    long sinceMs = client.migrations().begin(bucket).toEpochMilli();
    OldStore store =
        new OldStore(random, sinceMs / 1000 * 1000 + random.nextInt(-SKEW_MS, SKEW_MS));
    Set<String> ofClients = new HashSet<>();
    Set<String> unsettled = new HashSet<>();
    store.run(150);
    List<List<Event>> files = new ArrayList<>(List.of(List.copyOf(store.latest.values())));
    for (int command = 0; command < COMMANDS; command++) {
      for (int more = random.nextInt(3); more > 0 || files.isEmpty(); more--) {
        int from = store.history.size() - random.nextInt(60);
        store.run(1 + random.nextInt(100));
        files.add(List.copyOf(store.history.subList(from, store.history.size())));
      }
      Instant asOf = Instant.ofEpochMilli(Math.max(sinceMs, store.tick()));
      IntStream.range(0, 3).forEach(kind -> ofClients.add(writeAsClient(kind, random)));
      Collections.shuffle(files, random);
      List<Path> paths = new ArrayList<>();
      for (List<Event> file : files) {
        paths.add(lines(file, unitMs, provesOrder ? outdated(file, store) : Set.of()));
      }
      Map<String, Item> before = records();

      unsettled.addAll(load(paths, "--as-of", asOf));

      files.clear();
      Map<String, Item> after = records();
      for (String key : store.latest.keySet()) {
        boolean stays =
            ofClients.contains(key)
                || (unsettled.contains(key) && Objects.equals(after.get(key), before.get(key)));
        assertThat(after.get(key))
            .as(() -> story(store, key))
            .isEqualTo(stays ? before.get(key) : cut(store.itemOf(key), unitMs));
      }
    }
    unsettled.removeAll(ofClients);
    if (provesOrder) {
      assertThat(unsettled).as("exact times settle everything, but %s", notices).isEmpty();
      assertThat(records().values().stream().flatMap(item -> item.blobs().stream()))
          .doesNotContainAnyElementsOf(freedByTheEnd(stream));
    } else {
      // Two seconds on, the pause is provably later than any time that was cut.
      long pausedMs = store.tick() + 2000;
      List<Event> last =
          unsettled.stream().map(key -> new Event(key, store.itemOf(key), pausedMs)).toList();
      Instant asOf = Instant.ofEpochMilli(Math.max(sinceMs, pausedMs));
      assertThat(load(List.of(lines(last, unitMs, Set.of())), "--as-of", asOf)).isEmpty();
    }
    Map<String, Item> end = records();
    store.latest.keySet().stream()
        .filter(key -> !ofClients.contains(key))
        .forEach(
            key ->
                assertThat(end.get(key))
                    .as(() -> story(store, key))
                    .isEqualTo(cut(store.itemOf(key), unitMs)));
  }

  /** An inventory of a versioned bucket has markers, but does not date renames or undeletes. */
  @ParameterizedTest
  @MethodSource("seeds")
  void inventoriesLeaveNoKeyWrongInSilence(int seed) throws IOException {
    Random random = new Random(seed);
    client.createBucket(bucket);
    long startMs = seed % 2 == 0 ? LONG_AGO_MS : client.migrations().begin(bucket).toEpochMilli();
    OldStore store = new OldStore(random, startMs / 1000 * 1000 + random.nextInt(1000, SKEW_MS));
    for (int command = 0; command < COMMANDS; command++) {
      List<Path> manifests = new ArrayList<>();
      for (int more = random.nextInt(2); more >= 0; more--) {
        store.run(50 + random.nextInt(150));
        manifests.add(inventory(store));
      }
      Collections.shuffle(manifests, random);
      Map<String, Item> before = records();

      Set<String> reported = load(manifests);

      assertRightOrReported(store, before, reported);
    }
  }

  /** With an odd seed, not even the inventory's file has a time. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void anInventoryWithoutTimesHidesNoLaterChange(int seed) throws IOException {
    client.createBucket(bucket);
    OldStore store = new OldStore(new Random(seed), LONG_AGO_MS);
    store.run(150);
    Path inventory = write(live(store), ".jsonl", this::undated);
    Object[] asOf = {"--as-of", Instant.ofEpochMilli(store.tick())};
    assertThat(load(List.of(inventory), seed % 2 == 0 ? asOf : new Object[0])).isEmpty();
    int from = store.history.size();
    store.run(150);
    Map<String, Item> before = records();

    Set<String> reported =
        load(List.of(lines(store.history.subList(from, store.history.size()), 1, Set.of())));

    assertRightOrReported(store, before, reported);
  }

  /** The listing does not date renames or undeletes, and either file may be named first. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void aLogOfDeletesBesideAListingLeavesNoKeyWrongInSilence(int seed) throws IOException {
    Random random = new Random(seed);
    client.createBucket(bucket);
    OldStore store = new OldStore(random, LONG_AGO_MS);
    for (int command = 0; command < COMMANDS; command++) {
      store.run(50 + random.nextInt(150));
      List<Event> deletes = store.history.stream().filter(event -> event.item() == null).toList();
      List<Path> files = new ArrayList<>();
      files.add(write(deletes, ".jsonl", this::plain));
      files.add(random.nextInt(2), write(live(store), ".jsonl", this::plain));
      Map<String, Item> before = records();

      Set<String> reported = load(files, "--as-of", Instant.ofEpochMilli(store.tick()));

      assertRightOrReported(store, before, reported);
    }
  }

  /**
   * Imports listings and logs of one history in any order, with a command for each. No key may go
   * back behind a row that an earlier command accepted. With an odd seed, listings have no times,
   * and the store goes on while they are made.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void filesInAnyOrderNeverTakeAKeyBack(int seed) throws IOException {
    record Made(Path file, long begunMs, List<Event> rows) {}
    Random random = new Random(seed);
    client.createBucket(bucket);
    OldStore store = new OldStore(random, LONG_AGO_MS);
    List<Made> files = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      int from = store.history.size();
      long begunMs = store.tick();
      store.run(150);
      List<Event> log = List.copyOf(store.history.subList(from, store.history.size()));
      files.add(new Made(write(log, ".jsonl", this::withoutData), begunMs, log));
      store.run(150);
      if (seed % 2 == 0) {
        List<Event> all = List.copyOf(store.latest.values());
        files.add(new Made(write(all, ".jsonl", this::plain), store.tick(), all));
      } else {
        files.add(new Made(write(live(store), ".jsonl", this::undated), begunMs, live(store)));
      }
    }
    Collections.shuffle(files, random);
    Map<String, Event> accepted = new HashMap<>();
    for (Made made : files) {
      Map<String, Item> before = records();

      Set<String> reported =
          load(List.of(made.file), "--as-of", Instant.ofEpochMilli(made.begunMs));

      made.rows.stream()
          .filter(row -> !reported.contains(row.key()))
          .forEach(
              row -> accepted.merge(row.key(), row, (a, b) -> a.timeMs() > b.timeMs() ? a : b));
      Map<String, Item> after = records();
      reported.forEach(key -> assertThat(after.get(key)).isEqualTo(before.get(key)));
      accepted.forEach(
          (key, row) ->
              assertThat(listed(after.get(key)))
                  .as(() -> story(store, key) + " after the file of " + made.begunMs)
                  .isEqualTo(listed(row.item())));
    }
    assertThat(accepted).isNotEmpty();
  }

  /** With an odd seed a folder's keys are in two buckets. Otherwise a quota leaves no room. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void changesFreeNoLiveBlobAndNeedNoMoreRoomThanTheirResult(int seed) throws IOException {
    Random random = new Random(seed);
    bucketOfA = seed % 2 == 0 ? bucket : bucket + "-a";
    long sinceMs = 0;
    for (String name : buckets()) {
      client.createBucket(name, BucketUpdate.of().countBlobs(true));
      sinceMs = client.migrations().begin(name).toEpochMilli();
    }
    ChangeStream stream = client.withObjectModel().changesAfter(client.cursor());
    OldStore store = new OldStore(random, LONG_AGO_MS);
    for (int command = 0; command < COMMANDS; command++) {
      int from = store.history.size();
      IntStream.range(0, 5).forEach(_ -> store.swap());
      store.run(100);
      if (seed % 2 == 0) {
        client.updateBucket(bucket, BucketUpdate.of().quotaObjects(live(store).size()));
      }
      Path file = lines(store.history.subList(from, store.history.size()), 1, Set.of());

      assertThat(load(List.of(file), "--as-of", Instant.ofEpochMilli(sinceMs))).isEmpty();

      assertThat(records())
          .isEqualTo(live(store).stream().collect(Collectors.toMap(Event::key, Event::item)));
    }
    assertThat(records().values().stream().flatMap(item -> item.blobs().stream()))
        .doesNotContainAnyElementsOf(freedByTheEnd(stream));
  }

  /** Each key's rows go into one of two commands. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void changesSplitBetweenCommandsFreeExactlyTheDroppedBlobs(int seed) throws IOException {
    Random random = new Random(seed);
    client.createBucket(bucket, BucketUpdate.of().countBlobs(true));
    Object[] options = {"--as-of", client.migrations().begin(bucket)};
    ChangeStream stream = client.withObjectModel().changesAfter(client.cursor());
    OldStore store = new OldStore(random, LONG_AGO_MS);
    Set<String> dropped = new HashSet<>();
    for (int round = 0; round < 3; round++) {
      int from = store.history.size();
      store.run(100);
      Map<String, Boolean> isFirst = new HashMap<>();
      for (List<Event> half :
          store.history.subList(from, store.history.size()).stream()
              .collect(
                  Collectors.partitioningBy(
                      event -> isFirst.computeIfAbsent(event.key(), _ -> random.nextBoolean())))
              .values()) {
        assertThat(load(List.of(lines(half, 1, Set.copyOf(half))), options)).isEmpty();
        records().values().forEach(item -> dropped.addAll(item.blobs()));
      }
    }
    records().values().forEach(item -> item.blobs().forEach(dropped::remove));
    List<String> freed = new ArrayList<>(freed(stream));
    assertThat(freed).isEmpty();
    assertThat(notices).contains("migration finish " + bucket);

    client.migrations().finish(bucket);

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              freed.addAll(freed(stream));
              assertThat(freed).isNotEmpty().containsExactlyInAnyOrderElementsOf(dropped);
            });
  }

  @Test
  void aRenameThatIsSplitBetweenCommandsFreesNoLiveBlob() throws IOException {
    client.createBucket(bucket, BucketUpdate.of().countBlobs(true));
    Instant since = client.migrations().begin(bucket);
    ChangeStream stream = client.withObjectModel().changesAfter(client.cursor());
    Item item = new Item("e", LONG_AGO_MS + 1, "STANDARD", List.of("blob"));
    for (Event event :
        List.of(
            new Event("old", item, LONG_AGO_MS + 1),
            new Event("old", null, LONG_AGO_MS + 3),
            new Event("new", item, LONG_AGO_MS + 3))) {
      load(List.of(lines(List.of(event), 1, Set.of())), "--as-of", since);
    }

    assertThat(freed(stream)).doesNotContain("blob");
  }

  private void assertRightOrReported(
      OldStore store, Map<String, Item> before, Set<String> reported) {
    Map<String, Item> after = records();
    for (String key : store.latest.keySet()) {
      if (!reported.contains(key) || !Objects.equals(after.get(key), before.get(key))) {
        assertThat(listed(after.get(key)))
            .as(() -> story(store, key) + " over " + before.get(key))
            .isEqualTo(listed(store.itemOf(key)));
      }
    }
    assertThat(after).as("some keys are settled").isNotEqualTo(before);
  }

  private static List<Event> live(OldStore store) {
    return store.latest.values().stream().filter(event -> event.item() != null).toList();
  }

  /**
   * Returns a file's rows of the keys that have changed since. The file is given a time after those
   * changes, so without a time of arrival each would read as an undelete.
   */
  private static Set<Event> outdated(List<Event> file, OldStore store) {
    Map<String, Event> last = new HashMap<>();
    file.forEach(event -> last.put(event.key(), event));
    last.values().removeAll(store.latest.values());
    return file.stream().filter(event -> last.containsKey(event.key())).collect(Collectors.toSet());
  }

  private List<String> buckets() {
    return Stream.of(bucket, bucketOfA).distinct().toList();
  }

  private String bucketOf(String key) {
    return key.endsWith("/a") ? bucketOfA : bucket;
  }

  private String writeAsClient(int kind, Random random) {
    String key = "f" + random.nextInt(OldStore.FOLDERS) + OldStore.SHARED;
    PutOp put = PutOp.of(key, 2, "client" + random.nextInt());
    switch (kind) {
      case 0 -> client.withObjectModel().put(bucket, put);
      case 1 ->
          client.withObjectModel().put(bucket, put.modified(Instant.parse("2020-01-01T10:00:30Z")));
      default -> client.withObjectModel().delete(bucket, key);
    }
    return key;
  }

  /** Returns the keys that were reported. */
  private Set<String> load(List<Path> files, Object... options) {
    List<Object> words = new ArrayList<>(List.of("import", "--bucket", bucket, "--state-dir", dir));
    words.addAll(files);
    words.addAll(List.of(options));
    Cli.Run run = new Cli(dir.resolve("c")).run(words.toArray());
    notices.append(run.err());
    Set<String> reported =
        REPORT
            .matcher(run.err())
            .results()
            .map(found -> Objects.requireNonNull(keysByPlace.get(found.group(1))))
            .collect(Collectors.toSet());
    assertThat(run.code()).as(run.err()).isEqualTo(reported.isEmpty() ? 0 : 4);
    return reported;
  }

  private Map<String, Item> records() {
    Map<String, Item> records = new HashMap<>();
    for (ObjectInfo object :
        buckets().stream()
            .flatMap(name -> client.listAll(ListQuery.of(name).fullRecords()).objects())
            .toList()) {
      List<ByteString> blobs =
          object.record().getPartCount() == 0
              ? List.of(object.location())
              : client.uploads().parts(bucketOf(object.key()), object.key()).getPartsList().stream()
                  .map(Part::getLocation)
                  .toList();

      long timeMs = object.modified().toEpochMilli();
      records.put(
          object.key(), new Item(object.etag(), timeMs, object.storageClass(), names(blobs)));
    }
    return records;
  }

  /** Finishes the migrations, and waits until the leader holds back no blob of theirs. */
  private List<String> freedByTheEnd(ChangeStream stream) {
    List<String> freed = new ArrayList<>(freed(stream));
    buckets().forEach(client.migrations()::finish);
    await().atMost(Duration.ofMinutes(1)).until(() -> !hasRemovals());
    freed.addAll(freed(stream));
    assertThat(freed).as("some blobs were dropped").isNotEmpty();
    return freed;
  }

  private boolean hasRemovals() {
    try (Snapshot snapshot = client.withObjectModel().snapshot()) {
      return StreamSupport.stream(snapshot.scanOtherRows().spliterator(), false)
          .flatMap(page -> page.getOtherRowsList().stream())
          .map(row -> row.getKey().toByteArray())
          .filter(key -> RowKind.of(key).isRemoval())
          .anyMatch(key -> buckets().contains(Keys.bucketOf(key).toStringUtf8()));
    }
  }

  private List<String> freed(ChangeStream stream) {
    List<ByteString> freed = new ArrayList<>();
    for (long end = client.readIndex(); stream.cursor().index() < end; ) {
      stream.next(Duration.ZERO).stream()
          .flatMap(entry -> entry.getChangesList().stream())
          .forEach(change -> freed.addAll(change.getFreesList()));
    }
    return names(freed);
  }

  private List<String> names(List<ByteString> locations) {
    return locations.stream().map(location -> location.toStringUtf8().replace(bucket, "")).toList();
  }

  private String location(String blob) {
    return "'location':'%s'"
        .formatted(Base64.getEncoder().encodeToString((bucket + blob).getBytes(UTF_8)));
  }

  /** Takes the rows that give their arrival even if it is the object's own time. */
  private Path lines(List<Event> events, int unitMs, Set<Event> placed) throws IOException {
    return write(events, ".jsonl", event -> json(event, unitMs, placed.contains(event)));
  }

  /** As a listing has it, with no data and no time of arrival. */
  private String plain(Event event) {
    return json(event, 1, false).replaceAll(",\"(placedMs|location|partCount)\".*", "}");
  }

  private String undated(Event event) {
    return plain(event).replaceAll(",\"modifiedMs\":\\d+", "");
  }

  private String withoutData(Event event) {
    return json(event, 1, false).replaceAll(",\"(location|partCount)\".*", "}");
  }

  private String json(Event event, int unitMs, boolean isPlaced) {
    String fields = line(event, unitMs, isPlaced).substring(1);
    return ("{'bucket':'" + bucketOf(event.key()) + "'," + fields).replace('\'', '"');
  }

  private String line(Event event, int unitMs, boolean isPlaced) {
    Item item = event.item();
    long timeMs = cut(event.timeMs(), unitMs);
    if (item == null) {
      return "{'key':'%s','isDeleteMarker':true,'modifiedMs':%d%s}"
          .formatted(event.key(), timeMs, isPlaced ? ",'placedMs':" + timeMs : "");
    }
    String data =
        item.blobs().size() == 1
            ? location(item.blobs().getFirst())
            : IntStream.of(1, 2)
                .mapToObj(
                    n ->
                        "{'partNumber':%d,'size':1,'etag':'p',%s}"
                            .formatted(n, location(item.blobs().get(n - 1))))
                .collect(joining(",", "'partCount':2,'parts':[", "]"));
    return "{'key':'%s','size':2,'etag':'%s','storageClass':'%s','modifiedMs':%d,%s%s}"
        .formatted(
            event.key(),
            item.etag(),
            item.storageClass(),
            cut(item.modifiedMs(), unitMs),
            event.timeMs() == item.modifiedMs() && !isPlaced ? "" : "'placedMs':" + timeMs + ",",
            data);
  }

  private Path inventory(OldStore store) throws IOException {
    Path data = write(List.copyOf(store.latest.values()), ".csv", this::inventoryLine);
    return Files.writeString(
        Files.createTempFile(dir, "manifest", ".json"),
        """
        {"creationTimestamp":"%d","fileFormat":"CSV","files":[{"key":"%s"}],
         "fileSchema":"Bucket, Key, IsDeleteMarker, LastModifiedDate, Size, ETag, StorageClass"}
        """
            .formatted(store.tick(), data.getFileName()));
  }

  private String inventoryLine(Event event) {
    Item item = event.item();
    Instant time =
        Instant.ofEpochMilli(cut(item == null ? event.timeMs() : item.modifiedMs(), 1000));
    return "%s,%s,%b,%s,2,%s".formatted(bucket, event.key(), item == null, time, listed(item));
  }

  private Path write(List<Event> events, String suffix, Function<Event, String> line)
      throws IOException {
    Path file = Files.createTempFile(dir, "rows", suffix);
    for (int i = 0; i < events.size(); i++) {
      keysByPlace.put(file.getFileName() + ":" + (i + 1), events.get(i).key());
    }
    return Files.write(file, events.stream().map(line).toList());
  }

  private static String listed(@Nullable Item item) {
    return item == null ? "," : item.etag() + "," + item.storageClass();
  }

  private static @Nullable Item cut(@Nullable Item item, int unitMs) {
    return item == null
        ? null
        : new Item(item.etag(), cut(item.modifiedMs(), unitMs), item.storageClass(), item.blobs());
  }

  /** Avoids whole minutes, which stand for more than a run lasts, and would fall by chance. */
  private static long cut(long timeMs, int unitMs) {
    long cut = timeMs / unitMs * unitMs;
    return cut % 60_000 == 0 ? cut - unitMs : cut;
  }

  private static String story(OldStore store, String key) {
    return store.history.stream().filter(event -> event.key().equals(key)).toList().toString();
  }
}
