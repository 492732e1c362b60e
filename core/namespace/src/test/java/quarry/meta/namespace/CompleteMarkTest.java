package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatBucket;
import quarry.meta.protocol.wire.StatMany;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

class CompleteMarkTest {
  private static final Request STAT_BUCKET =
      Request.newBuilder()
          .setStatBucket(StatBucket.newBuilder().setBucket(Requests.BUCKET))
          .build();
  private static final Request LIST_BUCKETS =
      Request.newBuilder().setListBuckets(ListBuckets.getDefaultInstance()).build();
  private static final List<Request> READS =
      List.of(
          STAT_BUCKET,
          Requests.stat("key"),
          Requests.stat("missing"),
          Requests.list(Requests.listOf("", "")),
          Request.newBuilder()
              .setStatMany(
                  StatMany.newBuilder().setBucket(Requests.BUCKET).addKeys(Requests.utf8("key")))
              .build());

  private final TestNode node = TestNode.with("key");

  static Write.Builder mark(boolean complete) {
    return Requests.write()
        .setUpdateBucket(UpdateBucket.newBuilder().setComplete(complete).setProved(complete));
  }

  static Request ifComplete(Request read) {
    return read.toBuilder().setRequireComplete(true).build();
  }

  @Test
  void aReadThatRequiresTheMarkIsAnsweredOnlyWhileItIsSet() {
    assertComplete(false);
    node.write(mark(true));
    assertComplete(true);
    node.flushAndRestart();
    assertComplete(true);
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
    node.write(mark(false));
    assertComplete(false);
  }

  @Test
  void aBucketThatIsMadeAgainIsNotCompleteThoughItsMarkHadNotBeenApplied() {
    node.write(Requests.delete("key"));
    var replies =
        Stream.of(mark(true), Requests.deleteBucket(), mark(true), Requests.createBucket())
            .map(write -> node.submit(Requests.request(write)))
            .toList();
    node.settle();

    assertThat(replies)
        .extracting(reply -> reply.join().getError())
        .containsExactly(ErrorCode.OK, ErrorCode.OK, ErrorCode.NO_SUCH_BUCKET, ErrorCode.OK);
    assertComplete(false);
  }

  /** Writes are submitted in bursts, so that each is decided on others that are not yet applied. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void noBucketIsCompleteWithAPolicyOrAnAclOrNewlyMarkedWithoutAProof(int seed) {
    Random random = new Random(seed);
    Set<String> rules = new HashSet<>();
    boolean isMarked = false;
    boolean isProved = false;
    for (int burst = 0; burst < 100; burst++) {
      node.formatLevel = burst < 10 * seed ? FormatLevel.THIRD : FormatLevel.FOURTH;
      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      List<ErrorCode> expected = new ArrayList<>();
      for (int n = random.nextInt(4); n >= 0; n--) {
        UpdateBucket.Builder update = UpdateBucket.newBuilder().setOwner("o");
        Set<String> after = new HashSet<>(rules);
        if (random.nextBoolean()) {
          String name = List.of("policy", "acl", "cors").get(random.nextInt(3));
          boolean stores = random.nextInt(4) == 0;
          update.putSettings(name, Requests.utf8(stores ? "x" : ""));
          after.remove(name);
          after.addAll(stores && !name.equals("cors") ? Set.of(name) : Set.of());
        }
        switch (random.nextInt(8)) {
          case 0, 1 -> update.setComplete(true);
          case 2 -> update.setComplete(true).setProved(true);
          case 3 -> update.setProved(true);
          case 4 -> update.setComplete(false);
          default -> {}
        }
        boolean lacksProof =
            update.getComplete() && !update.getProved() && !isMarked && burst >= 10 * seed;
        boolean isRefused =
            lacksProof || (!after.isEmpty() && (update.getComplete() || update.getProved()));
        expected.add(isRefused ? ErrorCode.PRECONDITION_FAILED : ErrorCode.OK);
        replies.add(node.submit(Requests.request(Requests.write().setUpdateBucket(update))));
        if (!isRefused) {
          rules = after;
          isMarked = rules.isEmpty() && (update.hasComplete() ? update.getComplete() : isMarked);
          isProved = isMarked && (isProved || update.getProved());
        }
      }
      node.settle();
      assertThat(replies).extracting(reply -> reply.join().getError()).isEqualTo(expected);
      assertComplete(isMarked);
      assertThat(statBucket().getProved()).isEqualTo(isProved);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.THIRD, FormatLevel.FOURTH})
  void aMarkThatIsSetAsTheBucketIsMadeNeedsNoProofFromLevelFour(int level) {
    node.formatLevel = level;
    node.write(Requests.delete("key"));
    node.write(Requests.deleteBucket());
    UpdateBucket.Builder initial = UpdateBucket.newBuilder().setComplete(true);
    Function<UpdateBucket.Builder, ErrorCode> create =
        update -> {
          var reply =
              node.submit(
                  Requests.request(
                      Requests.write()
                          .setCreateBucket(CreateBucket.newBuilder().setInitial(update))));
          node.settle();
          return reply.join().getError();
        };

    assertThat(create.apply(initial.clone().putSettings("acl", Requests.utf8("x"))))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(create.apply(initial)).isEqualTo(ErrorCode.OK);
    assertThat(statBucket().getProved()).isEqualTo(level == FormatLevel.FOURTH);
  }

  @Test
  void aBucketThatWasNeverRecordedIsNotCalledMissing() {
    Reply reply = node.read(ifComplete(Requests.list(Requests.listOf("", "").setBucket("other"))));
    assertThat(reply.getCause()).isEqualTo(Cause.BUCKET_NOT_COMPLETE);
  }

  @Test
  void aRequestThatCouldNotHonourItIsInvalid() {
    Request emptyUpdate =
        Requests.request(Requests.write().setUpdateBucket(UpdateBucket.getDefaultInstance()));
    assertThat(
            List.of(
                ifComplete(LIST_BUCKETS),
                ifComplete(Requests.request(Requests.delete("key"))),
                emptyUpdate))
        .extracting(Validation::check)
        .extracting(Reply::getError)
        .containsOnly(ErrorCode.INVALID_ARGUMENT);
  }

  private BucketRecord statBucket() {
    return Requests.body(node.read(STAT_BUCKET), BucketRecord.parser());
  }

  private void assertComplete(boolean complete) {
    BucketRecord bucket = statBucket();
    assertThat(bucket.getComplete()).isEqualTo(complete);
    assertThat(Requests.body(node.read(LIST_BUCKETS), BucketPage.parser()).getBucketsList())
        .containsExactly(bucket);
    for (Request read : READS) {
      Reply reply = node.read(ifComplete(read));
      if (complete) {
        assertThat(reply).isEqualTo(node.read(read));
      } else {
        assertThat(reply.getCause()).isEqualTo(Cause.BUCKET_NOT_COMPLETE);
      }
    }
  }
}
