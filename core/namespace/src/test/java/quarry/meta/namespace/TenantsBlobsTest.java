package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.BUCKET;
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
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

/** A tenant's blob is announced exactly once, unless a bucket that counts nothing holds it. */
class TenantsBlobsTest {
  private static final String PLAIN = "plain";

  /** A pass looks for 2,048 locations. */
  private final TestNode node =
      new TestNode(WriteLimits.DEFAULT.within(64 << 20), 1 << 20).callingAsStore();

  TenantsBlobsTest() {
    node.write(Requests.createBucket());
    node.write(Requests.createBucket().setBucket(PLAIN));
    node.write(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(true)));
  }

  @Test
  void aTenantsOwnBlobIsAnnouncedByItsDelete() {
    node.write(put("theirs", "L").setBucket(PLAIN));
    asTenant(put("a", "own"));
    drain();
    asTenant(delete("a"));

    assertThat(changes().getLast().getKey()).isEqualTo(utf8("a"));
    assertThat(changes().getLast().getFreesList()).containsExactly(utf8("own"));
  }

  /** A collector may follow only a prefix. */
  @Test
  void aWithheldBlobIsAnnouncedUnderTheKeyOfItsLastHolder() {
    asTenant(batch(0, i -> put("dir/" + i, "dir/" + i)));
    asTenant(putInParts("parts", "parts"));
    asTenant(batch(0, i -> delete("dir/" + i)));
    asTenant(delete("parts"));
    assertThat(freed()).isEmpty();

    drain();

    assertThat(changes())
        .filteredOn(change -> change.getFreesCount() > 0)
        .allMatch(change -> change.getFreesList().equals(List.of(change.getKey())))
        .hasSize(1001);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForeignLocationIsNeverAnnouncedWhateverHoldsItAndWhoeverDeletesIt(boolean tenantDeletes) {
    node.write(put("record", "L").setBucket(PLAIN));
    node.write(putInParts("parts", "M", "N").setBucket(PLAIN));
    asTenant(put("a", "M"));
    asTenant(putInParts("b", "L", "N", "own"));
    asTenant(put("c", "guessed"));
    drain();
    node.write(put("later", "guessed").setBucket(PLAIN));
    for (String key : List.of("a", "b", "c")) {
      node.write(tenantDeletes ? ofTenant(delete(key)) : request(delete(key)));
    }
    drain();

    assertThat(freed()).containsExactly("own");
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  @Test
  void blobsThatWereWithheldAtLevelThreeAreJudgedAtLevelFour() {
    node.formatLevel = FormatLevel.THIRD;
    node.write(put("theirs", "L").setBucket(PLAIN));
    List.of(put("a", "L"), put("a", "own"), delete("a")).forEach(this::asTenant);
    assertThat(freed()).isEmpty();

    node.formatLevel = FormatLevel.NEWEST;
    node.scans.clear();
    node.flushAndRestart();
    drain();

    assertThat(freed()).containsExactly("own");
  }

  @Test
  void aHolderThatMovesBehindTheSearchIsNotMissed() {
    for (int from = 0; from < 10_000; from += 1000) {
      node.write(batch(from, i -> put("m" + i, "other" + i)).setBucket(PLAIN));
    }
    for (int steps = 0; steps < 10; steps++) {
      node.write(put("z", "L" + steps).setBucket(PLAIN));
      asTenant(put("a", "L" + steps));
      drain();
      asTenant(delete("a"));
      IntStream.range(0, steps).forEach(_ -> scanOnce());
      node.submit(request(rename("z", "a" + steps).setBucket(PLAIN)));
      drain();
    }

    assertThat(freed()).isEmpty();
  }

  @Test
  void moreWithheldBlobsThanOnePassTakesOutlastAFullDiskTheirBucketAndTheirLeader() {
    for (int from = 0; from < 5000; from += 1000) {
      node.spaceProblem = "";
      asTenant(batch(from, i -> put("" + i, "own" + i)));
      node.spaceProblem = "the disk is full";
      asTenant(batch(from, i -> delete("" + i)));
    }
    asTenant(Requests.deleteBucket());
    assertThat(freed()).isEmpty();

    node.scans.clear();
    node.flushAndRestart();
    drain();

    assertThat(freed()).hasSize(5000).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void inAnyOrderNoHeldLocationIsAnnouncedAndNoOwnBlobLeaks(int seed) {
    Random random = new Random(seed);
    for (int turn = 0; turn < 6000; turn++) {
      String key = "k" + random.nextInt(4);
      String contested = "L" + turn / 20;
      switch (random.nextInt(14)) {
        case 0 -> node.submit(ofTenant(put(key, "own" + turn)));
        case 1 -> node.submit(ofTenant(put(key, contested)));
        case 2 -> node.submit(random.nextBoolean() ? ofTenant(delete(key)) : request(delete(key)));
        case 3 -> node.submit(request(put(key, contested).setBucket(PLAIN)));
        case 4 -> node.submit(request(rename(key, "k" + random.nextInt(4)).setBucket(PLAIN)));
        case 5, 6 -> node.finishReads();
        case 7, 8 -> node.commitOne();
        case 9, 10 -> node.apply(2);
        default -> scanOnce();
      }
      if (random.nextInt(300) == 0) {
        node.crashAndLead(random.nextInt(3));
      }
    }
    IntStream.range(0, 4).forEach(i -> asTenant(delete("k" + i)));
    drain();

    Map<String, ByteString> held = new HashMap<>();
    Set<String> named = new HashSet<>();
    for (Change change : changes()) {
      held.put(
          change.getBucket() + change.getKey().toStringUtf8(), change.getAfter().getLocation());
      named.add(change.getAfter().getLocation().toStringUtf8());
      assertThat(change.getFreesList()).noneMatch(held::containsValue);
    }
    named.removeIf(location -> !location.startsWith("own"));
    assertThat(freed())
        .filteredOn(named::contains)
        .hasSameSizeAs(named)
        .hasSizeGreaterThan(200)
        .doesNotHaveDuplicates();
  }

  private void scanOnce() {
    if (!node.scans.isEmpty()) {
      node.scans.removeFirst().run();
    }
    node.finishReads();
  }

  private void drain() {
    int entries;
    do {
      entries = node.log.size();
      scanOnce();
      node.settle();
    } while (node.log.size() > entries || !node.scans.isEmpty());
  }

  private List<Change> changes() {
    return node.log.stream().flatMap(entry -> LoggedChanges.of(entry.bytes()).stream()).toList();
  }

  private List<String> freed() {
    return changes().stream()
        .flatMap(change -> change.getFreesList().stream())
        .map(ByteString::toStringUtf8)
        .toList();
  }

  private void asTenant(Write.Builder write) {
    assertThat(node.write(ofTenant(write)).getError()).isEqualTo(ErrorCode.OK);
  }

  private static Request ofTenant(Write.Builder write) {
    return request(write).toBuilder().addCallerBuckets(BUCKET).build();
  }

  private static Write.Builder put(String key, String location) {
    Write.Builder put = Requests.put(key, "e");
    put.getPutBuilder().getRecordBuilder().setLocation(utf8(location));
    return put;
  }

  private static Write.Builder putInParts(String key, String... locations) {
    Write.Builder put = Requests.put(key, "e");
    for (int i = 0; i < locations.length; i++) {
      put.getPutBuilder()
          .getRecordBuilder()
          .setSize(i + 1)
          .addPartListBuilder()
          .setNumber(i + 1)
          .setSize(1)
          .setLocation(utf8(locations[i]));
    }
    return put;
  }

  private static Write.Builder rename(String key, String to) {
    return Requests.write().setRename(Rename.newBuilder().setKey(utf8(key)).setTo(utf8(to)));
  }

  private static Write.Builder batch(int from, IntFunction<Write.Builder> op) {
    Write.Builder batch = Requests.write();
    for (int i = from; i < from + 1000; i++) {
      batch.getBatchBuilder().addAllOps(Writes.operations(op.apply(i).build()));
    }
    return batch;
  }
}
