package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.archive.Archive;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.Cursor;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Receipt;
import quarry.meta.client.Upload;
import quarry.meta.client.Uploads;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Part;

/** Bills on real processes, against the lifetimes of what one client wrote. */
@Timeout(400)
@Tag("slow")
class BillingTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final List<String> BUCKETS = List.of("007", "photos");

  private static final String VERSIONED = "versioned";

  /** One version of an object, by the indexes in the client's receipts. */
  private record Version(String bucket, String tier, long size, long from, long until) {}

  private record Period(long startMs, long endMs, boolean complete) {}

  @TempDir Path dir;
  private final Random random = new Random(1);
  private final Map<String, Version> live = new TreeMap<>();
  private final List<Version> ended = new ArrayList<>();
  private final Map<Long, Long> timesMs = new HashMap<>();

  /** Of the bucket "photos", by the index from which each had it. */
  private final NavigableMap<Long, String> owners = new TreeMap<>();

  private final Deque<String> versionIds = new ArrayDeque<>();
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void killAll() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void periodsEqualTheClientsWritesThroughFaultsAndOutliveARestore() throws Exception {
    Path home = dir.resolve("cluster");
    ClusterSpec spec = new ClusterSpec(home).voters(3).listeners(1).small().withoutLedgerview();
    LocalCluster cluster = LocalCluster.start(spec.logRetention(1L << 20));
    String clusterId;
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      clusterId = client.clusterId();
      Process mirror = startMirror(home, "--billing-period", "1s");
      start("archive", archive(), "--dir", home);
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> !Archive.open(archive()).bases().isEmpty());
      awaitClosed(client);
      BUCKETS.forEach(client::createBucket);
      client.createBucket(VERSIONED, BucketUpdate.of().enableVersioning());
      write(client, 100);

      String leader = client.admin().directory().getLeader().getId();
      cluster.process(leader).kill();
      write(client, 100);
      cluster.process(leader).restart();
      awaitClosed(client);

      kill(mirror);
      write(client, 100);
      outrunTheLog(cluster, client);
      mirror = startMirror(home, "--archive", archive());
      write(client, 100);
      awaitClosed(client);
      assertThat(check()).as("the archive fills the gap").allMatch(Period::complete);
      checkBillAndVerify();

      kill(mirror);
      write(client, 50);
      outrunTheLog(cluster, client);
      mirror = startMirror(home);
      awaitClosed(client);
      List<Period> incomplete = check().stream().filter(period -> !period.complete()).toList();
      checkIncomplete(incomplete.getFirst());
      kill(mirror);
      checkThatANewMirrorReports(home, incomplete.getLast());
      new Cli(home).ok("backup", dir.resolve("backup.qmb"));
    } finally {
      killAll();
      cluster.discard();
    }
    checkRestore(clusterId);
  }

  /** Puts of any class and huge sizes, deletes, renames, and buckets that are made again. */
  private void write(QuarryClient client, int count) {
    Cursor start = client.cursor();
    long last = 0;
    for (int i = 0; i < count; i++) {
      String bucket = BUCKETS.get(random.nextInt(2));
      String key = "k" + random.nextInt(6);
      if (i % 20 == 5) {
        upload(client, bucket, key, i % 40 == 5);
      }
      if (i % 4 == 1) {
        changeVersions(client, i);
      }
      Version old = live.get(bucket + "/" + key);
      if (i % 30 == 10) {
        String owner = "owner-" + owners.size() % 3;
        owners.put(client.updateBucket("photos", BucketUpdate.of().owner(owner)).index(), owner);
      }
      if (i == count / 2) {
        for (int k = 0; k < 6; k++) {
          replace(
              bucket, "k" + k, client.withObjectModel().delete(bucket, "k" + k).index(), null, 0);
        }
        long deleted = client.deleteBucket(bucket).index();
        if (bucket.equals("photos")) {
          owners.put(deleted, "");
        }
        last = client.createBucket(bucket).index();
      } else if (old != null && random.nextInt(4) == 0) {
        String to = "k" + (key.charAt(1) - '0' + 1) % 6;
        last = client.withObjectModel().rename(bucket, key, to).index();
        replace(bucket, key, last, null, 0);
        replace(bucket, to, last, old.tier, old.size);
      } else {
        String tier = random.nextBoolean() ? "STANDARD" : "GLACIER";
        long size = random.nextInt(3) == 0 ? Long.MAX_VALUE - i : random.nextInt(5000);
        last =
            client
                .withObjectModel()
                .put(bucket, PutOp.of(key, size, "e").storageClass(tier))
                .index();
        replace(bucket, key, last, tier, size);
      }
    }
    for (ChangeStream stream =
            client.changesAfter(start).withObjectModel().knowing(ChangeKinds.OF_FOURTH_LEVEL);
        stream.cursor().index() < last; ) {
      stream.next(Duration.ofSeconds(1)).forEach(e -> timesMs.put(e.getIndex(), e.getTimeMs()));
    }
  }

  /** A version is billed until it is deleted by its id, whatever hides it. A marker is free. */
  private void changeVersions(QuarryClient client, int step) {
    if (step % 5 == 0) {
      versionIds.add(client.delete(VERSIONED, "k").versionId().orElseThrow());
    } else if (step % 3 == 0 && !versionIds.isEmpty()) {
      String id = step % 8 == 1 ? versionIds.removeFirst() : versionIds.removeLast();
      replace(
          VERSIONED, id, client.delete(VERSIONED, DeleteOp.of("k").versionId(id)).index(), null, 0);
    } else {
      String tier = step % 8 == 1 ? "STANDARD" : "GLACIER";
      long size = step % 7 == 1 ? Long.MAX_VALUE - step : step;
      Receipt put = client.put(VERSIONED, PutOp.of("k", size, "e").storageClass(tier));
      versionIds.add(put.versionId().orElseThrow());
      replace(VERSIONED, versionIds.getLast(), put.index(), tier, size);
    }
  }

  /** Its class is seldom used otherwise, so it is often held without any object. */
  private void upload(QuarryClient client, String bucket, String key, boolean completes) {
    Uploads uploads = client.uploads();
    Upload upload = uploads.begin(bucket, PutOp.of(key, 0, "").storageClass("ONEZONE_IA"));
    Part first = Part.newBuilder().setNumber(1).setSize(700).build();
    replace(bucket, "upload", uploads.putPart(upload, first).index(), "ONEZONE_IA", 700);
    Part unused = Part.newBuilder().setNumber(2).setSize(30).build();
    replace(bucket, "upload", uploads.putPart(upload, unused).index(), "ONEZONE_IA", 730);
    long end =
        (completes
                ? uploads.complete(upload, CompleteOp.of("e", List.of(first)))
                : uploads.abort(upload))
            .index();
    replace(bucket, "upload", end, null, 0);
    if (completes) {
      replace(bucket, key, end, "ONEZONE_IA", 700);
    }
  }

  private void replace(String bucket, String key, long index, @Nullable String tier, long size) {
    String name = bucket + "/" + key;
    Version old =
        tier == null
            ? live.remove(name)
            : live.put(name, new Version(bucket, tier, size, index, 0));
    if (old != null) {
      ended.add(new Version(old.bucket, old.tier, old.size, old.from, index));
    }
  }

  private Map<String, BigInteger> owed(long startMs, long endMs) {
    Map<String, BigInteger> sums = new TreeMap<>();
    for (Version held : Stream.concat(ended.stream(), live.values().stream()).toList()) {
      long untilMs = held.until == 0 ? endMs : requireNonNull(timesMs.get(held.until));
      long heldMs =
          Math.min(untilMs, endMs) - Math.max(requireNonNull(timesMs.get(held.from)), startMs);
      if (heldMs > 0) {
        BigInteger sum = BigInteger.valueOf(held.size).multiply(BigInteger.valueOf(heldMs));
        sums.merge(held.bucket + " " + held.tier, sum, BigInteger::add);
      }
    }
    return sums;
  }

  /** By owner, bucket and class, for the stretches in which there was an owner. */
  private Map<String, BigInteger> owedByOwner(long startMs, long endMs) {
    Map<String, BigInteger> sums = new TreeMap<>();
    owners.forEach(
        (index, owner) -> {
          Long next = owners.higherKey(index);
          long fromMs = Math.max(startMs, requireNonNull(timesMs.get(index)));
          long toMs = next == null ? endMs : Math.min(endMs, requireNonNull(timesMs.get(next)));
          owed(fromMs, toMs)
              .forEach(
                  (account, sum) -> {
                    if (!owner.isEmpty() && account.startsWith("photos") && sum.signum() > 0) {
                      sums.merge(owner + " " + account, sum, BigInteger::add);
                    }
                  });
        });
    return sums;
  }

  private void checkOwners(Period period) throws SQLException {
    Map<String, BigInteger> billed = new TreeMap<>();
    query(
            "SELECT owner || ' ' || bucket || ' ' || storage_class, byte_ms"
                + " FROM owner_usage_periods WHERE start_ms = "
                + period.startMs)
        .forEach(line -> billed.put(line.get(0), new BigInteger(line.get(1))));
    assertThat(billed).as("%s", period).isEqualTo(owedByOwner(period.startMs, period.endMs));
  }

  private void checkBillByOwner(Path copy, YearMonth month, long endMs) {
    JsonNode bill =
        ledgerview(copy, "bill", "--month", month, "--allow-open", "--by", "owner", "--json")
            .json();
    Map<String, BigInteger> billed = new TreeMap<>();
    for (JsonNode line : bill.get("lines")) {
      if (line.hasNonNull("owner")) {
        billed.put(
            Stream.of("owner", "bucket", "storageClass")
                .map(name -> line.get(name).asText())
                .collect(Collectors.joining(" ")),
            new BigInteger(line.get("byteMs").asText()));
      }
    }
    assertThat(billed).isNotEmpty().isEqualTo(owedByOwner(MonthCoverage.startMs(month), endMs));
    assertThat(bill.get("byteMs"))
        .isEqualTo(
            ledgerview(copy, "bill", "--month", month, "--allow-open", "--json")
                .json()
                .get("byteMs"));
    assertThat(
            ledgerview(
                    copy,
                    "bill",
                    "--month",
                    month,
                    "--allow-open",
                    "--by",
                    "owner",
                    "--format",
                    "csv")
                .out())
        .startsWith("month,owner,bucket,")
        .contains(month + ",\"\",\"'007\",", month + ",\"owner-1\",\"photos\",");
  }

  /** Compares each complete period with the model, and returns them all. */
  private List<Period> check() throws SQLException {
    List<Period> periods = new ArrayList<>();
    for (List<String> row :
        query("SELECT start_ms, end_ms, complete FROM billing_periods ORDER BY 1")) {
      Period period =
          new Period(
              Long.parseLong(row.get(0)), Long.parseLong(row.get(1)), row.get(2).equals("1"));
      periods.add(period);
      Map<String, BigInteger> billed = new TreeMap<>();
      query(
              "SELECT bucket || ' ' || storage_class, byte_ms FROM usage_periods"
                  + " WHERE bucket <> 'filler' AND start_ms = "
                  + period.startMs)
          .forEach(line -> billed.put(line.get(0), new BigInteger(line.get(1))));
      if (period.complete) {
        checkOwners(period);
        assertThat(billed).as("%s", period).isEqualTo(owed(period.startMs, period.endMs));
      }
    }
    return periods;
  }

  private void checkBillAndVerify() throws Exception {
    Path copy = dir.resolve("copy.db");
    update(database(), "VACUUM INTO '" + copy + "'");
    long endMs =
        Long.parseLong(
            query(copy, "SELECT max(end_ms) FROM billing_periods").getFirst().getFirst());
    YearMonth month = YearMonth.from(Instant.ofEpochMilli(endMs).atZone(ZoneOffset.UTC));
    Cli.Run refused = ledgerview(copy, "bill", "--month", month);
    assertThat(refused.code()).isOne();
    assertThat(refused.err()).contains("still open", "--allow-open");

    Map<String, BigInteger> billed = new TreeMap<>();
    for (JsonNode line :
        ledgerview(copy, "bill", "--month", month, "--allow-open", "--json").json().get("lines")) {
      billed.put(
          line.get("bucket").asText() + " " + line.get("storageClass").asText(),
          new BigInteger(line.get("byteMs").asText()));
    }
    billed.remove("filler STANDARD");
    assertThat(billed).isEqualTo(owed(MonthCoverage.startMs(month), endMs));
    assertThat(ledgerview(copy, "bill", "--month", month, "--allow-open", "--format", "csv").out())
        .contains(",\"'007\",\"GLACIER\",");

    checkBillByOwner(copy, month, endMs);

    Instant last = Instant.ofEpochMilli(endMs - 1);
    await().atMost(PATIENCE).until(() -> Archive.open(archive()).end().timeMs() > endMs);
    assertThat(ledgerview(copy, "verify", "--archive", archive(), "--period", last).code())
        .isZero();
    Cli.Run all = ledgerview(copy, "verify", "--archive", archive(), "--json");
    assertThat(all.code()).as(all.out()).isZero();
    assertThat(all.json().get("periods").asLong()).isGreaterThan(2);
    update(copy, "UPDATE ledgerview_period_owners SET owner = 'other ' || owner");
    assertThat(ledgerview(copy, "verify", "--archive", archive()).out())
        .contains("owner_usage_periods", "does not match the checksum");
    update(copy, "UPDATE ledgerview_period_rows SET byte_ms = 7 WHERE bucket = 'photos'");
    Cli.Run edited = ledgerview(copy, "verify", "--archive", archive(), "--period", last);
    assertThat(edited.code()).isOne();
    assertThat(edited.out()).contains("bucket=photos", "stored {byte_ms=7}", "checksum");
  }

  private void checkIncomplete(Period period) {
    Instant start = Instant.ofEpochMilli(period.startMs);
    YearMonth month = YearMonth.from(start.atZone(ZoneOffset.UTC));
    assertThat(ledgerview(database(), "bill", "--month", month, "--allow-open").err())
        .contains("incomplete", "--allow-incomplete");
    assertThat(
            ledgerview(database(), "bill", "--month", month, "--allow-open", "--allow-incomplete")
                .out())
        .contains("GB-months", "Note: ");
    Cli.Run recomputed =
        ledgerview(database(), "verify", "--archive", archive(), "--period", start);
    assertThat(recomputed.code()).isOne();
    owed(period.startMs, period.endMs)
        .values()
        .forEach(sum -> assertThat(recomputed.out()).contains("expected {byte_ms=" + sum + "}"));
  }

  private void checkRestore(String oldId) throws Exception {
    List<List<String>> closed = query("SELECT * FROM usage_periods");
    Path home = dir.resolve("restored");
    int port = LoopbackPorts.findFree(18);
    Cli.PLAIN.ok(
        "restore", dir.resolve("backup.qmb"), "--dir", home, "--voters", 1, "--base-port", port);
    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(home).listeners(1).small().withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      assertThat(ledgerview(database(), "run", "--dir", home).err()).contains("ledgerview adopt");
      assertThat(ledgerview(database(), "adopt", "--dir", home, "--from", oldId).code()).isZero();
      startMirror(home);
      awaitClosed(client);

      assertThat(query("SELECT * FROM usage_periods")).containsAll(closed);
      assertThat(check().getLast().complete).isTrue();
      assertThat(ledgerview(database(), "verify", "--dir", home, "--scratch", dir).code()).isZero();
    } finally {
      killAll();
      cluster.discard();
    }
  }

  /** Writes until no node has what the mirror needs next, and never faster than the archiver. */
  private void outrunTheLog(LocalCluster cluster, QuarryClient client) throws Exception {
    long needed = client.readIndex();
    if (client.statBucket("filler").isEmpty()) {
      client.createBucket("filler");
    }
    byte[] body = new byte[4096];
    for (ClusterFile.Node node : cluster.describe().nodes()) {
      for (NodeStatus status;
          (status = cluster.status(node.id())) == null
              || status.getFirstLogIndex() <= needed + 1; ) {
        long index = 0;
        for (int i = 0; i < 50; i++) {
          random.nextBytes(body);
          index = client.put("filler", PutOp.of("k", body.length, "e").body(body)).index();
        }
        long written = index;
        await().atMost(PATIENCE).until(() -> Archive.open(archive()).end().index() >= written);
      }
    }
  }

  /** With no write to help it, until a whole period after now is closed and complete. */
  private void awaitClosed(QuarryClient client) {
    String query =
        "SELECT 1 FROM billing_periods WHERE complete = 1 AND cluster_id = '%s' AND first_index > %d"
            .formatted(client.clusterId(), client.readIndex());
    await().atMost(PATIENCE).ignoreExceptions().until(() -> !query(query).isEmpty());
  }

  /** An alert must not depend on a scrape of the mirror that closed the period. */
  private void checkThatANewMirrorReports(Path home, Period incomplete) throws Exception {
    int port = LoopbackPorts.findFree(1);
    Process mirror = startMirror(home, "--metrics-port", port);
    URL metrics = URI.create("http://127.0.0.1:" + port + "/metrics").toURL();
    await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              try (InputStream page = metrics.openStream()) {
                assertThat(new String(page.readAllBytes(), UTF_8).lines())
                    .filteredOn(line -> line.startsWith("quarry_ledgerview_last_incomplete_period"))
                    .map(line -> Double.valueOf(line.substring(line.indexOf(' '))))
                    .containsExactly(incomplete.endMs() / 1e3);
              }
            });
    kill(mirror);
  }

  private Process startMirror(Path home, Object... options) throws IOException {
    Stream<Object> run = Stream.of("ledgerview", "run", "--dir", home, "--database", database());
    return start(Stream.concat(run, Stream.of(options)).toArray());
  }

  private Process start(Object... arguments) throws IOException {
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    started.add(
        new ProcessBuilder(Commands.small(words))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve("output.log").toFile()))
            .start());
    return started.getLast();
  }

  private static void kill(Process process) {
    process.destroyForcibly().onExit().join();
  }

  private static Cli.Run ledgerview(Path database, Object... arguments) {
    return Cli.PLAIN.run(
        Stream.concat(Stream.of(MirrorWatch.command(arguments)), Stream.of("--database", database))
            .toArray());
  }

  private Path archive() {
    return dir.resolve("archive");
  }

  private Path database() {
    return dir.resolve("views.db");
  }

  private List<List<String>> query(String sql) throws SQLException {
    return query(database(), sql);
  }

  private static List<List<String>> query(Path database, String sql) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:file:" + database + "?mode=ro");
        Statement statement = connection.createStatement();
        ResultSet found = statement.executeQuery(sql)) {
      while (found.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= found.getMetaData().getColumnCount(); i++) {
          row.add(found.getString(i));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static void update(Path database, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql);
    }
  }
}
