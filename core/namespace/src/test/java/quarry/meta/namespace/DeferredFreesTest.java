package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BeginMigration;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.FinishMigration;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;
import quarry.meta.protocol.wire.WriteSource;

/** A blob that is announced later than its last delete is announced once, and never too early. */
class DeferredFreesTest {
  private final TestNode node = TestNode.with().callingAsStore();

  DeferredFreesTest() {
    ok(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(true)));
  }

  /** With an odd seed, clients write during a migration. Otherwise an import does, without one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theEndOfAMigrationFreesExactlyTheBlobsThatHaveNoRecord(int seed) {
    Random random = new Random(seed);
    WriteSource source = seed % 2 == 0 ? WriteSource.FROM_IMPORT : WriteSource.FROM_CLIENT;
    Map<String, String> live = new HashMap<>();
    Set<String> named = new HashSet<>();
    for (int round = 0; round < 3; round++) {
      if (source == WriteSource.FROM_CLIENT) {
        begin();
      }
      List<String> before = freed();
      for (int turn = 0; turn < 300; turn++) {
        String key = "k" + random.nextInt(6);
        String blob = round + "/" + random.nextInt(20);
        if (random.nextInt(3) == 0) {
          ok(delete(key), source);
          live.remove(key);
        } else {
          ok(put(key, blob, random.nextBoolean()), source);
          live.put(key, blob);
          named.add(blob);
        }
        if (random.nextInt(40) == 0) {
          node.flushAndRestart();
          drain();
        }
      }
      drain();
      assertThat(freed()).isEqualTo(before);

      ok(Requests.write().setFinishMigration(FinishMigration.getDefaultInstance()));
      if (random.nextBoolean()) {
        node.flushAndRestart();
      }
      drain();

      assertThat(freed())
          .containsExactlyInAnyOrderElementsOf(
              named.stream().filter(blob -> !live.containsValue(blob)).toList());
    }
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  @Test
  void removingTheBucketFreesMoreBlobsThanOneStepOfTheSearchFinds() {
    begin();
    for (int i = 0; i < 5000; i++) {
      ok(put("k", "blob" + i, false));
    }
    node.spaceProblem = "the disk is full";
    ok(delete("k"));
    assertThat(freed()).isEmpty();

    ok(Requests.deleteBucket());
    drain();

    assertThat(freed()).hasSize(5000).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.THIRD, FormatLevel.FOURTH})
  void aWaitFromEitherLevelEndsAtTheNewestAndFreesEveryPartOnce(int level) {
    node.formatLevel = level;
    begin();
    Write.Builder large = put("k", "part1", true);
    IntStream.rangeClosed(2, 300)
        .forEach(
            number ->
                large
                    .getPutBuilder()
                    .getRecordBuilder()
                    .addPartListBuilder()
                    .setNumber(number)
                    .setLocation(utf8("part" + number)));
    ok(large);
    ok(put("k", "whole", false));
    ok(delete("k"));
    assertThat(node.log.stream().flatMap(entry -> Payload.decode(entry.bytes()).effects().stream()))
        .filteredOn(effect -> effect.key().kind().isRemoval())
        .extracting(effect -> effect.key().kind().level())
        .containsExactly(level, level);

    node.formatLevel = FormatLevel.NEWEST;
    node.flushAndRestart();
    drain();
    assertThat(freed()).isEmpty();
    ok(Requests.write().setFinishMigration(FinishMigration.getDefaultInstance()));
    drain();

    assertThat(freed()).hasSize(301).doesNotHaveDuplicates();
  }

  /** One upload's parts take several steps to remove, and the leader changes among them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbortOfAnImportsUploadFreesNoBlobAndKeepsNoCount(boolean isMigrating) {
    if (isMigrating) {
      begin();
    }
    Write.Builder abortOfImports = upload("large", Writes.IMPORT_UPLOAD_TYPE + "hash", 300);
    Write.Builder abortOfClients = upload("small", "video/mp4", 1);

    Future<?> aborted = node.submit(request(abortOfImports));
    while (!aborted.isDone()) {
      node.finishReads();
      node.commitOne();
    }
    node.finishReads();
    node.commitOne();
    node.crashAndLead(0);
    ok(abortOfClients);
    drain();
    ok(Requests.write().setFinishMigration(FinishMigration.getDefaultInstance()));
    drain();
    assertThat(freed()).containsExactly("small1");

    ok(put("again", "large300", false), WriteSource.FROM_IMPORT);
    ok(delete("again"));
    drain();
    assertThat(freed()).containsExactly("small1", "large300");
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  /** Returns the write that aborts it. */
  private Write.Builder upload(String key, String contentType, int parts) {
    Write.Builder begin = Requests.write();
    begin.getBeginUploadBuilder().getRecordBuilder().setKey(utf8(key)).setContentType(contentType);
    long id = Requests.body(node.write(begin), WriteResult.parser()).getVersion();
    for (int number = 1; number <= parts; number++) {
      Write.Builder part = Requests.write();
      part.getPutPartBuilder()
          .setKey(utf8(key))
          .setUploadId(id)
          .getPartBuilder()
          .setNumber(number)
          .setSize(5)
          .setLocation(utf8(key + number));
      ok(part, WriteSource.FROM_IMPORT);
    }
    Write.Builder abort = Requests.write();
    abort.getAbortUploadBuilder().setKey(utf8(key)).setUploadId(id);
    return abort;
  }

  @Test
  void outsideAMigrationAClientsBlobDoesNotWaitForAnImports() {
    ok(put("a", "imported", false));
    ok(delete("a"), WriteSource.FROM_IMPORT);
    ok(put("b", "plain", false));
    ok(put("b", "part", true));
    ok(delete("b"));
    drain();

    assertThat(freed()).containsExactly("plain", "part");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/import-frees-a-renamed-objects-blob.md",
      withExceptions = AssertionError.class)
  void aClientsOverwriteOutsideAMigrationFreesNoBlobThatARowNames() {
    ok(put("a", "shared", false), WriteSource.FROM_IMPORT);
    ok(put("a", "own", false));
    drain();
    ok(put("b", "shared", false), WriteSource.FROM_IMPORT);

    assertThat(freed()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void steadyDeletesDoNotKeepALeaderFromALargeBacklog(boolean isInherited) {
    for (int from = 0; from < 5000; from += 1000) {
      ok(batch(from, true));
    }
    var deletes =
        IntStream.range(0, 5).mapToObj(i -> node.submit(request(batch(i * 1000, false)))).toList();
    if (isInherited) {
      while (!deletes.stream().allMatch(Future::isDone)) {
        node.finishReads();
        node.commitOne();
      }
      node.scans.clear();
      node.crashAndLead(0);
    }

    for (int turn = 0; turn < 8000; turn++) {
      for (int i = 0; i < 4; i++) {
        node.submit(request(put("busy" + i, "busy" + i + "/" + turn, true)));
      }
      scan();
      while (node.commitOne()) {
        node.apply(1);
      }
    }

    assertThat(freed().stream().filter(blob -> blob.startsWith("blob")).count()).isEqualTo(5000);
  }

  private static Write.Builder batch(int from, boolean puts) {
    Write.Builder batch = Requests.write();
    for (int i = from; i < from + 1000; i++) {
      if (puts) {
        batch.getBatchBuilder().addOpsBuilder().setPut(put("k" + i, "blob" + i, true).getPut());
      } else {
        batch.getBatchBuilder().addOpsBuilder().setDelete(delete("k" + i).getDelete());
      }
    }
    return batch;
  }

  private void begin() {
    ok(Requests.write().setBeginMigration(BeginMigration.getDefaultInstance()));
  }

  private void scan() {
    if (!node.scans.isEmpty()) {
      node.scans.removeFirst().run();
    }
    node.finishReads();
  }

  private void drain() {
    int entries;
    do {
      entries = node.log.size();
      scan();
      node.settle();
    } while (node.log.size() > entries || !node.scans.isEmpty());
  }

  private List<String> freed() {
    return node.log.stream()
        .flatMap(entry -> LoggedChanges.of(entry.bytes()).stream())
        .flatMap(change -> change.getFreesList().stream())
        .map(ByteString::toStringUtf8)
        .toList();
  }

  private void ok(Write.Builder write) {
    ok(write, WriteSource.FROM_CLIENT);
  }

  private void ok(Write.Builder write, WriteSource source) {
    assertThat(node.write(request(write).toBuilder().setWriteSource(source).build()).getError())
        .isEqualTo(ErrorCode.OK);
  }

  private static Write.Builder put(String key, String blob, boolean asPart) {
    Write.Builder put = Requests.put(key, "e");
    var record = put.getPutBuilder().getRecordBuilder().setSize(7);
    if (asPart) {
      record.addPartListBuilder().setNumber(1).setSize(7).setLocation(utf8(blob));
    } else {
      record.setLocation(utf8(blob));
    }
    return put;
  }
}
