package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.createBucket;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.utf8;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.namespace.write.KnownClasses;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

/** A refusal that depends on the stored data binds every retry, however the data changes. */
class LoggedRefusalsTest {
  /** {@code refused} prepares the data and returns the write. {@code cure} would let it succeed. */
  record Case(String words, Function<TestNode, Write.Builder> refused, Consumer<TestNode> cure) {}

  private final TestNode node = TestNode.with();

  static Stream<Case> cases() {
    return Stream.of(
        new Case(
            "no storage class 'COLD'",
            _ -> putOfUnknownClass(),
            node -> node.edit(KnownClasses.add("COLD"))),
        new Case(
            "countBlobs",
            LoggedRefusalsTest::copyBetweenUnlikeBuckets,
            node -> node.write(put("source", "e"))),
        new Case(
            "settings",
            LoggedRefusalsTest::oneSettingTooMany,
            node -> node.write(setting("s0", ""))));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void inAWriteSession(Case refusal) {
    assertBinding(refusal, Requests.request(refusal.refused.apply(node), node.openSession(), 1, 1));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void underAnIdempotencyKey(Case refusal) {
    Write.Builder write = refusal.refused.apply(node);
    assertBinding(
        refusal,
        Requests.request(write).toBuilder()
            .setIdempotency(IdempotencyKeys.chosen(Requests.datedKey("id"), write.build()))
            .build());
  }

  private void assertBinding(Case refusal, Request request) {
    Reply first = node.write(request);
    assertThat(first.getMessage()).contains(refusal.words);
    node.flushAndRestart();
    assertThat(node.write(request)).isEqualTo(first).returns(true, Reply::getDecided);

    refusal.cure.accept(node);

    assertThat(node.write(request).toBuilder().setMessage(first.getMessage()).build())
        .isEqualTo(first);
    assertThat(node.write(request.getWrite().toBuilder()).getError()).isEqualTo(ErrorCode.OK);
  }

  private static Write.Builder putOfUnknownClass() {
    Write.Builder write = put("k", "e");
    write.getPutBuilder().getRecordBuilder().setStorageClass("COLD");
    return write;
  }

  private static Write.Builder copyBetweenUnlikeBuckets(TestNode node) {
    Write.Builder counted = createBucket().setBucket("counted");
    counted.getCreateBucketBuilder().getInitialBuilder().setCountBlobs(true);
    node.write(counted);
    Write.Builder located = put("source", "e");
    located.getPutBuilder().getRecordBuilder().setLocation(utf8("blob"));
    node.write(located);
    return Requests.write()
        .setBucket("counted")
        .setCopy(
            Copy.newBuilder()
                .setFromBucket(Requests.BUCKET)
                .setKey(utf8("source"))
                .setTo(utf8("k")));
  }

  private static Write.Builder oneSettingTooMany(TestNode node) {
    for (int i = 0; i < Limits.BUCKET_SETTINGS; i++) {
      node.write(setting("s" + i, "v"));
    }
    return setting("extra", "v");
  }

  private static Write.Builder setting(String name, String value) {
    return Requests.write()
        .setUpdateBucket(UpdateBucket.newBuilder().putSettings(name, utf8(value)));
  }
}
