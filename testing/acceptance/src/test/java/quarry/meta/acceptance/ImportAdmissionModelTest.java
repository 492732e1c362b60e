package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.ImportReport;
import quarry.meta.transfer.Importer;
import quarry.meta.transfer.Observer;

/**
 * Repeats one import among kills, quotas, a client's writes and ends of its migration. The log must
 * show no write of the import to a key after the client's, and none at all once the bucket's
 * admission has ended. That holds under any timing, so the seed fixes only the steps.
 */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
@Timeout(600)
class ImportAdmissionModelTest {
  private static final int SEEDS = Integer.getInteger("import.seeds", 24);
  private static final int KEYS = 2500;
  private static final int RUNS = 4;
  private static final long OLD_MS = 1_600_000_000_500L;
  private static final long ROW_MS = 1_700_000_000_500L;

  private enum Mode {
    NEVER_DELETED,
    MIGRATION,
    OVERWRITE,
    REVIVE
  }

  private record Write(String key, long index) {}

  @TempDir private Path dir;
  private final SharedCluster cluster;
  private final QuarryClient client;
  private final String bucket;

  /** Each key's etag, if the import is carried out in full. */
  private final Map<String, String> expected = new HashMap<>();

  private final Map<String, Long> firstWriteOfClient = new HashMap<>();
  private final Set<Write> writesOfClient = new HashSet<>();
  private long admittedThrough = Long.MAX_VALUE;

  ImportAdmissionModelTest(SharedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.client();
    this.bucket = cluster.newBucket();
  }

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRunUndoesAClientsWriteOrOutlastsItsAdmission(int seed) throws IOException {
    Random random = new Random(seed * 7919L);
    Mode mode = Mode.values()[seed % 4];
    boolean mayEnd = seed / 4 % 2 == 1;
    Path file = fillAndList();
    Instant since = mode == Mode.NEVER_DELETED ? null : client.migrations().begin(bucket);
    ImportOptions options =
        new ImportOptions(null, bucket, UTF_8, null, mode == Mode.OVERWRITE, mode == Mode.REVIVE, 0)
            .withAge(since, false);
    client.readIndex();
    ChangeStream stream = client.withObjectModel().changesAfter(client.cursor());

    for (int run = 0; run < RUNS; run++) {
      quota(random.nextInt(3) == 0 ? KEYS / 2 : 2 * KEYS);
      QuarryClient importing = QuarryClient.builder(cluster.describe().addresses()).build();
      CompletableFuture<Optional<ImportReport>> done =
          CompletableFuture.supplyAsync(
              () -> load(importing, file, options), Thread::startVirtualThread);
      for (int steps = random.nextInt(60); steps > 0; steps--) {
        step(random, mode, mayEnd);
      }
      if (random.nextBoolean()) {
        importing.close();
      }
      done.join();
      importing.close();
      IntStream.range(0, 10).forEach(_ -> step(random, mode, mayEnd));
    }
    quota(2 * KEYS);
    ImportReport last = load(client, file, options).orElseThrow();

    checkLog(stream);
    Map<String, String> stored =
        client
            .listAll(ListQuery.of(bucket))
            .objects()
            .collect(toMap(ObjectInfo::key, ObjectInfo::etag));
    if (admittedThrough == Long.MAX_VALUE) {
      assertThat(stored).isEqualTo(expected);
    } else {
      assertThat(last.written() + last.removed()).isZero();
      assertThat(stored.equals(expected) || last.unsettled() > 0)
          .as("it says what is left")
          .isTrue();
      firstWriteOfClient
          .keySet()
          .forEach(key -> assertThat(stored.get(key)).isEqualTo(expected.get(key)));
    }
  }

  /** Every third key has an older object, and the rows of the last 500 are delete markers. */
  private Path fillAndList() throws IOException {
    client.batch(
        bucket,
        IntStream.range(0, KEYS)
            .filter(i -> i % 3 == 0)
            .mapToObj(i -> PutOp.of(key(i), 1, "old").modified(Instant.ofEpochMilli(OLD_MS)))
            .toList());
    IntStream.range(0, KEYS - 500).forEach(i -> expected.put(key(i), "row"));
    return Files.writeString(
        dir.resolve("rows.csv"),
        IntStream.range(0, KEYS)
            .mapToObj(i -> "%s,2,row,%d,%b\n".formatted(key(i), ROW_MS, i >= KEYS - 500))
            .collect(joining("", "key,size,etag,modifiedMs,isDeleteMarker\n", "")));
  }

  private void step(Random random, Mode mode, boolean mayEnd) {
    String key = key(random.nextInt(KEYS));
    boolean isMigrating = mode != Mode.NEVER_DELETED;
    if (mayEnd && random.nextInt(40) == 0) {
      endAdmission(key, isMigrating, random.nextBoolean());
    } else if (isMigrating && random.nextBoolean()) {
      delete(key);
    } else {
      // Only a migration tells a backdated put from an object that the row should replace.
      PutOp put = PutOp.of(key, 0, "client");
      put = isMigrating && random.nextBoolean() ? put.modified(Instant.ofEpochMilli(OLD_MS)) : put;
      try {
        note(key, client.put(bucket, put).index());
        expected.put(key, "client");
      } catch (QuarryException e) {
        assertThat(e.isQuotaExceeded()).as("%s", e).isTrue();
      }
    }
  }

  private void endAdmission(String key, boolean isMigrating, boolean beginsAnother) {
    if (isMigrating) {
      long sinceMs = client.migrations().tracking(bucket).getSinceMs();
      client.migrations().finish(bucket);
      admittedThrough = Math.min(admittedThrough, client.readIndex());
      while (beginsAnother && client.migrations().begin(bucket).toEpochMilli() == sinceMs) {
        client.migrations().finish(bucket);
      }
    } else {
      delete(key);
      admittedThrough = Math.min(admittedThrough, client.readIndex());
    }
  }

  private void delete(String key) {
    note(key, client.delete(bucket, key).index());
    expected.remove(key);
  }

  private void note(String key, long index) {
    firstWriteOfClient.putIfAbsent(key, index);
    writesOfClient.add(new Write(key, index));
  }

  private void checkLog(ChangeStream stream) {
    for (long end = client.readIndex(); stream.cursor().index() < end; ) {
      for (ChangeEntry entry : stream.next(Duration.ZERO)) {
        for (Change change : entry.getChangesList()) {
          Write write = new Write(change.getKey().toStringUtf8(), entry.getIndex());
          if (change.getBucket().equals(bucket)
              && change.getKind() == Change.Kind.OBJECT
              && !writesOfClient.contains(write)) {
            assertThat(write.index)
                .as("the import's write to %s", write.key)
                .isLessThanOrEqualTo(admittedThrough)
                .isLessThanOrEqualTo(firstWriteOfClient.getOrDefault(write.key, Long.MAX_VALUE));
          }
        }
      }
    }
  }

  private void quota(int objects) {
    client.updateBucket(bucket, BucketUpdate.of().quotaObjects(objects));
  }

  /** Is empty if a kill or a quota has stopped the run. */
  private Optional<ImportReport> load(QuarryClient importing, Path file, ImportOptions options) {
    Observer quiet =
        new Observer() {
          @Override
          public void onNotice(String message) {}

          @Override
          public void onProgress(double fraction, long rows) {}
        };
    try {
      return Optional.of(new Importer(List.of(file), options, quiet).load(importing, dir, false));
    } catch (IOException | RuntimeException e) {
      assertThat(importing).as("the last run failed with %s", e).isNotSameAs(client);
      return Optional.empty();
    }
  }

  private static String key(int number) {
    return "k%04d".formatted(number);
  }
}
