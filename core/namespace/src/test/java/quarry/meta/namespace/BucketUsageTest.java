package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.BUCKET;
import static quarry.meta.namespace.Requests.createBucket;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.deleteBucket;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.read.Pins;
import quarry.meta.namespace.read.Reads;
import quarry.meta.namespace.read.Tokens;
import quarry.meta.namespace.state.UsageJournal;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.BucketTotals;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatBucket;
import quarry.meta.protocol.wire.SummaryPage;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

/** Buckets' ids, owners, settings, totals and quotas. */
class BucketUsageTest {
  private TestNode node = TestNode.with();

  @Test
  void totalsFollowEveryKindOfWriteAndPassSixtyFourBits() {
    node.write(put("a", "123"));
    node.write(put("b", "12345"));
    node.write(put("b", "54321"));
    node.write(put("a", "1"));
    assertThat(Payload.decode(node.log.getLast().bytes()).effects())
        .as("no row of totals")
        .hasSize(1);
    assertThat(totals()).isEqualTo("2 objects, 6 bytes");
    node.write(rename("a", "b"));
    assertThat(totals()).isEqualTo("1 objects, 1 bytes");
    Stream.of("x", "y", "z").forEach(key -> node.write(sized(key, Long.MAX_VALUE)));
    node.flushAndRestart();
    node.write(delete("b"));
    assertThat(totals()).isEqualTo("3 objects, 27670116110564327421 bytes");
    Stream.of("x", "y").forEach(key -> node.write(delete(key)));
    assertThat(totals()).isEqualTo("1 objects, " + Long.MAX_VALUE + " bytes");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60, 600})
  void totalsStayExactAndTheirJournalShortAcrossChangesOfLeader(int unloggedChanges) {
    node =
        new TestNode(
            new WriteLimits(
                9999, 1 << 20, 1 << 20, 4, 9, 9, 9, Duration.ofDays(1), unloggedChanges),
            1 << 20);
    List<String> buckets = List.of(BUCKET, "two", "three");
    buckets.forEach(bucket -> node.write(createBucket().setBucket(bucket)));
    Random random = new Random(unloggedChanges);
    for (int turn = 0; turn < 6000; turn++) {
      // The checked bucket also rests, so that a new leader inherits what its row lacks.
      String bucket = buckets.get(random.nextInt(turn / 500 % 2, 3));
      String key = "k" + random.nextInt(5);
      switch (random.nextInt(6)) {
        case 0, 1 -> node.submit(request(sized(key, random.nextLong() >>> 1).setBucket(bucket)));
        case 2 -> node.submit(request(delete(key).setBucket(bucket)));
        case 3 -> node.finishReads();
        case 4 -> node.commitOne();
        default -> node.apply(random.nextInt(4));
      }
      if (random.nextInt(100) == 0) {
        node.namespace.requestFlush();
      } else if (random.nextInt(200) == 0) {
        node.crashAndLead(random.nextInt(3));
      }
      assertThat(totals()).isEqualTo(summed());
    }
    try (StoreView rows = node.store.view()) {
      assertThat(UsageJournal.replay(rows, 0, new HashMap<>()))
          .isLessThan(100 + 2L * unloggedChanges);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 20})
  void totalsAreTheSameWhenTheHeapHoldsTheNotesOfFewBuckets(int held) {
    Pins pins = new Pins(() -> 0, () -> 1, 1);
    Reads small = new Reads(node.namespace.state(), pins, new Tokens("cluster"), 200L * held);
    Random random = new Random(held);
    for (int bucket = 0; bucket < 30; bucket++) {
      node.write(createBucket().setBucket("many-" + bucket));
    }
    for (int turn = 0; turn < 200; turn++) {
      String bucket = "many-" + random.nextInt(30);
      node.write(sized("k" + turn, turn).setBucket(bucket));
      Request.Builder read = Request.newBuilder();
      read.getStatBucketBuilder().setBucket(bucket).setDetails(true);
      assertThat(small.read(read.build())).isEqualTo(node.read(read.build()));
      read.getListBucketsBuilder().setStartAfter(bucket).setMaxBuckets(3).setDetails(true);
      assertThat(small.read(read.build())).isEqualTo(node.read(read.build()));
    }
  }

  @Test
  void aPinKeepsItsTotals() {
    node.write(sized("a", 5));
    Request.Builder read = Request.newBuilder().setOpenPin(OpenPin.getDefaultInstance());
    long pin = Requests.body(node.read(read.build()), Pin.parser()).getPinId();
    BucketTotals pinned = details().getTotals();
    node.write(sized("b", 7));

    assertThat(totals()).isEqualTo("2 objects, 12 bytes");
    read.getListBucketsBuilder().setPinId(pin).setDetails(true);
    assertThat(
            Requests.body(node.read(read.build()), BucketPage.parser()).getBuckets(0).getTotals())
        .isEqualTo(pinned);
  }

  @Test
  void writesThatAreDecidedButNotCommittedCountTowardsAQuota() {
    update(UpdateBucket.newBuilder().setQuotaObjects(10));
    node.flushAndRestart();
    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, 50).mapToObj(i -> node.submit(request(put("k" + i, "e")))).toList();
    node.settle();
    assertThat(replies.stream().map(reply -> reply.join().getCause()))
        .filteredOn(Cause.QUOTA_EXCEEDED::equals)
        .hasSize(40);
    assertThat(totals()).isEqualTo("10 objects, 10 bytes");
  }

  @Test
  void aBucketThatIsPastItsQuotasTakesWhateverDoesNotGrowIt() {
    node.write(sized("a", 100));
    node.write(sized("b", 100));
    update(UpdateBucket.newBuilder().setQuotaBytes(50).setQuotaObjects(1));
    assertThat(node.write(sized("a", 101)).getCause()).isEqualTo(Cause.QUOTA_EXCEEDED);
    assertThat(node.write(sized("c", 0)).getCause()).isEqualTo(Cause.QUOTA_EXCEEDED);
    Batch.Builder swap = Batch.newBuilder();
    swap.addOpsBuilder().setPut(sized("c", 100).getPut());
    swap.addOpsBuilder().setDelete(delete("b").getDelete());
    for (Write.Builder write :
        List.of(sized("a", 99), Requests.write().setBatch(swap), rename("c", "d"), delete("d"))) {
      assertThat(node.write(write).getError()).isEqualTo(ErrorCode.OK);
    }
    update(UpdateBucket.newBuilder().setQuotaBytes(Limits.NO_QUOTA));
    assertThat(node.write(sized("a", 1000)).getError()).isEqualTo(ErrorCode.OK);
    assertThat(totals()).isEqualTo("1 objects, 1000 bytes");
  }

  @Test
  void aRetryIsRefusedAgainAfterRoomHasBeenMade() {
    update(UpdateBucket.newBuilder().setQuotaObjects(0));
    Request put = request(put("a", "e"), node.openSession(), 1, 0);
    Reply first = node.write(put);
    update(UpdateBucket.newBuilder().setQuotaObjects(5));
    node.flushAndRestart();
    assertThat(first.getCause()).isEqualTo(Cause.QUOTA_EXCEEDED);
    assertThat(node.write(put)).isEqualTo(first);
  }

  @Test
  void aNamesakeHasAnotherIdAndNothingOfTheOldBucket() {
    update(
        UpdateBucket.newBuilder().setOwner("ann").setQuotaObjects(0).putSettings("p", utf8("v")));
    long id = details().getId();
    node.write(deleteBucket());
    node.write(createBucket());
    assertThat(details().getId()).isGreaterThan(id);
    assertThat(details().hasConfig()).isFalse();
    assertThat(details().getSettingsMap()).isEmpty();
    assertThat(node.write(put("a", "e")).getError()).isEqualTo(ErrorCode.OK);
    assertThat(update(UpdateBucket.newBuilder().setIfId(id).setOwner("bob")).getError())
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(node.audit()).isEqualTo(TestNode.with().audit());
  }

  @Test
  void settingsMergeByNameWithinTheirLimit() {
    ByteString policy = ByteString.copyFrom(new byte[20_000]);
    update(UpdateBucket.newBuilder().putSettings("policy", policy).putSettings("cors", utf8("c")));
    assertThat(update(UpdateBucket.newBuilder().putSettings("more", policy)).getError())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    update(UpdateBucket.newBuilder().putSettings("cors", ByteString.EMPTY));
    assertThat(details().getSettingsMap()).isEqualTo(Map.of("policy", policy));
    assertThat(totals()).isEqualTo("0 objects, 0 bytes");
  }

  @Test
  void onlyReadersOfTheObjectModelSeeAnUpdate() throws InvalidProtocolBufferException {
    update(UpdateBucket.newBuilder().setOwner("ann"));
    update(UpdateBucket.newBuilder().setOwner("bob"));
    assertThat(lastChanges(ReadChanges.newBuilder())).isEmpty();
    assertThat(lastChanges(ReadChanges.newBuilder().setObjectModel(true).setBucket("other")))
        .isEmpty();
    Change change =
        lastChanges(ReadChanges.newBuilder().setObjectModel(true).setBucket(BUCKET)).getFirst();
    assertThat(change.getKind()).isEqualTo(Change.Kind.BUCKET_UPDATED);
    assertThat(change.getConfigBefore().getOwner()).isEqualTo("ann");
    assertThat(change.getConfigAfter().getOwner()).isEqualTo("bob");
  }

  @Test
  void aRestoreKeepsTheIdAndHoldsTheQuotaFromItsFirstWrite() {
    BucketConfig config = BucketConfig.newBuilder().setId(77).setQuotaBytes(10).build();
    node.restore(
        loader -> {
          loader.add(BucketRecord.newBuilder().setName(BUCKET).setCreatedMs(1).build());
          loader.add(
              OtherRows.toWire(BucketConfigs.key(utf8(BUCKET)).bytes(), config.toByteArray()));
          loader.add(utf8(BUCKET), sized("a", 9).getPut().getRecord());
        });
    assertThat(details().getId()).isEqualTo(77);
    assertThat(node.write(sized("b", 2)).getCause()).isEqualTo(Cause.QUOTA_EXCEEDED);
    assertThat(totals()).isEqualTo("1 objects, 9 bytes");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anUpgradedBucketIsCountedExactlyAmongWritesAndChangesOfLeader(int seed) {
    int keys = 200_000;
    node = new TestNode(WriteLimits.DEFAULT, 1 << 20);
    node.write(createBucket());
    for (int from = 0; from < keys; from += Limits.BATCH_KEYS) {
      Batch.Builder batch = Batch.newBuilder();
      IntStream.range(from, from + Limits.BATCH_KEYS)
          .forEach(i -> batch.addOpsBuilder().setPut(sized("k" + i, i).getPut()));
      node.write(Requests.write().setBatch(batch));
    }
    dropTheRowThatOldReleasesLack();
    node.submit(request(sized("k7", 1)));
    assertThat(update(UpdateBucket.newBuilder().setQuotaBytes(1)).getError())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    Random random = new Random(seed);
    for (int turn = 0; turn < 100_000 && !details().hasTotals(); turn++) {
      String key = "k" + random.nextInt(2 * keys);
      int draw = random.nextInt(400);
      switch (draw % 8) {
        case 0, 1 -> node.submit(request(sized(key, random.nextInt(1000))));
        case 2 -> node.submit(request(delete(key)));
        case 3 -> node.submit(request(rename(key, "k" + random.nextInt(keys))));
        case 4, 5 -> node.finishReads();
        default -> node.commitOne();
      }
      if (draw == 0) {
        node.crashAndLead(random.nextInt(3));
      } else if (draw < 20) {
        node.apply(random.nextInt(20));
      } else if (draw < 30 && !node.scans.isEmpty()) {
        node.scans.removeFirst().run();
      }
    }
    node.settle();
    assertThat(details().getId()).isPositive();
    assertThat(totals()).isEqualTo(summed());
  }

  private void dropTheRowThatOldReleasesLack() {
    RowKey usage = BucketUsage.key(utf8(BUCKET));
    node.run(
        txn -> {
          txn.load(List.of(usage));
          txn.delete(usage);
          return new Outcome(ErrorCode.OK, 0, 0);
        });
    node.flushAndRestart();
    assertThat(details().hasTotals()).isFalse();
  }

  private String summed() {
    long objects = 0;
    BigInteger bytes = BigInteger.ZERO;
    Request.Builder read = Request.newBuilder();
    read.getSummarizeBuilder().setBucket(BUCKET);
    do {
      SummaryPage page = Requests.body(node.read(read.build()), SummaryPage.parser());
      objects += page.getObjects();
      bytes = bytes.add(new BigInteger(1, page.getBytes().toByteArray()));
      read.getSummarizeBuilder().setContinuationToken(page.getContinuationToken());
    } while (!read.getSummarize().getContinuationToken().isEmpty());
    return objects + " objects, " + bytes + " bytes";
  }

  private List<Change> lastChanges(ReadChanges.Builder read) throws InvalidProtocolBufferException {
    Changes page =
        new Changes(0, ChangeFilter.of(Request.newBuilder().setReadChanges(read).build()), false);
    page.add(node.log.size(), 0, node.log.getLast().bytes());
    return ChangePage.parseFrom(page.finish()).getEntriesList().stream()
        .flatMap(entry -> entry.getChangesList().stream())
        .toList();
  }

  private Reply update(UpdateBucket.Builder update) {
    return node.write(Requests.write().setUpdateBucket(update));
  }

  private BucketRecord details() {
    StatBucket.Builder stat = StatBucket.newBuilder().setBucket(BUCKET).setDetails(true);
    return Requests.body(
        node.read(Request.newBuilder().setStatBucket(stat).build()), BucketRecord.parser());
  }

  private String totals() {
    assertThat(details().hasTotals()).isTrue();
    BucketTotals totals = details().getTotals();
    return totals.getObjects()
        + " objects, "
        + new BigInteger(1, totals.getBytes().toByteArray())
        + " bytes";
  }

  private static Write.Builder sized(String key, long size) {
    Write.Builder put = put(key, "e");
    put.getPutBuilder().getRecordBuilder().setSize(size);
    return put;
  }

  private static Write.Builder rename(String key, String to) {
    return Requests.write().setRename(Rename.newBuilder().setKey(utf8(key)).setTo(utf8(to)));
  }
}
