package quarry.meta.protocol;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static quarry.meta.protocol.wire.ErrorCode.INVALID_BUCKET_NAME;
import static quarry.meta.protocol.wire.ErrorCode.KEY_TOO_LONG;

import com.google.protobuf.ByteString;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;

class ValidationTest {
  @ParameterizedTest
  @ValueSource(strings = {"abc", "a.b-c", "1.2.3", "123", "1.2.3.4.5"})
  void acceptsS3BucketNames(String name) {
    assertThat(Validation.check(stat(name, copyFromUtf8("k")))).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ab", "Abc", "a_c", "-bc", "ab.", "a..b", "10.0.0.1", "a/b", "é-é"})
  void refusesOtherBucketNames(String name) {
    assertRefused(stat(name, copyFromUtf8("k")), INVALID_BUCKET_NAME, "'" + name + "'");
  }

  @Test
  void keyIsOneTo1024BytesOfAnyUtf8() {
    assertThat(Validation.check(stat("abc", copyFromUtf8("é".repeat(512))))).isNull();
    assertThat(Validation.check(stat("abc", copyFromUtf8("\0/../ \n")))).isNull();
    assertRefused(stat("abc", copyFromUtf8("é".repeat(512) + "x")), KEY_TOO_LONG, "1025 bytes");
    assertRefused(stat("abc", ByteString.EMPTY), INVALID_ARGUMENT, "empty");
    assertRefused(stat("abc", ByteString.fromHex("eda080")), INVALID_ARGUMENT, "UTF-8");
  }

  @Test
  void directoryUnderTheLongestKeyCanBeProbed() {
    ListObjects.Builder list =
        ListObjects.newBuilder().setBucket("abc").setPrefix(copyFromUtf8("k".repeat(1024) + "/"));
    assertThat(Validation.check(Request.newBuilder().setListObjects(list).build())).isNull();
  }

  @Test
  void recordsAreHeldToTheirLimits() {
    assertRefused(put(record("k").setSize(-1)), INVALID_ARGUMENT, "size");
    assertRefused(put(record("k").setEtag("a\r\nb")), INVALID_ARGUMENT, "'a\\x0d\\x0ab'");
    assertRefused(put(record("k").setBody(copyFromUtf8("ab"))), INVALID_ARGUMENT, "has 2 bytes");
    assertRefused(
        put(record("k").setSize(4097).setBody(ByteString.copyFrom(new byte[4097]))),
        INVALID_ARGUMENT,
        "limit is 4096");
    MetadataEntry entry =
        MetadataEntry.newBuilder().setName("ab").setValue("é".repeat(1023)).build();
    assertThat(Validation.check(put(record("k").addUserMetadata(entry)))).isNull();
    assertRefused(
        put(record("k").addUserMetadata(entry.toBuilder().setName("abc"))),
        INVALID_ARGUMENT,
        "2049");
  }

  @Test
  void batchHasUpTo1000DistinctKeysAndItsErrorNamesTheOperation() {
    Batch.Builder batch = Batch.newBuilder();
    assertRefused(write(Write.newBuilder().setBatch(batch)), INVALID_ARGUMENT, "0 operations");
    for (int i = 0; i < 1000; i++) {
      batch.addOps(BatchOp.newBuilder().setPut(Put.newBuilder().setRecord(record("k" + i))));
    }
    assertThat(Validation.check(write(Write.newBuilder().setBatch(batch)))).isNull();
    batch.setOps(7, batch.getOps(3));
    assertRefused(
        write(Write.newBuilder().setBatch(batch)), INVALID_ARGUMENT, "ops[7]: the key 'k3'");
    batch.addOps(batch.getOps(0));
    assertRefused(write(Write.newBuilder().setBatch(batch)), INVALID_ARGUMENT, "1001 operations");
  }

  @Test
  void envelopeMustMakeSense() {
    assertRefused(Request.getDefaultInstance(), INVALID_ARGUMENT, "no operation");
    assertRefused(write(Write.newBuilder()), INVALID_ARGUMENT, "no known kind");
    Request valid = put(record("k"));
    assertRefused(valid.toBuilder().setMinIndex(-1).build(), INVALID_ARGUMENT, "minIndex");
    WriteId.Builder id = WriteId.newBuilder().setSession(1).setSequence(1).setSettledBelow(2);
    assertRefused(valid.toBuilder().setWriteId(id).build(), INVALID_ARGUMENT, "settled");
  }

  @Test
  void whatNamesTheWriterIsBoundedSinceTheLogRepeatsIt() {
    Request valid = put(record("k"));
    String name = "x".repeat(Limits.ID_BYTES + 1);
    assertRefused(valid.toBuilder().setCaller(name).build(), INVALID_ARGUMENT, "caller has");
    assertRefused(valid.toBuilder().setSender(name).build(), INVALID_ARGUMENT, "sender has");
    assertRefused(valid.toBuilder().setCallerKeyId(name).build(), INVALID_ARGUMENT, "KeyId has");
    assertRefused(valid.toBuilder().setCallerSecret(name).build(), INVALID_ARGUMENT, "Secret has");
  }

  private static void assertRefused(Request request, ErrorCode code, String words) {
    Reply refusal = Objects.requireNonNull(Validation.check(request), "Accepted");
    assertThat(refusal.getError()).isEqualTo(code);
    assertThat(refusal.getMessage()).contains(words);
  }

  private static Request stat(String bucket, ByteString key) {
    return Request.newBuilder().setStat(Stat.newBuilder().setBucket(bucket).setKey(key)).build();
  }

  private static ObjectRecord.Builder record(String key) {
    return ObjectRecord.newBuilder().setKey(copyFromUtf8(key));
  }

  private static Request put(ObjectRecord.Builder record) {
    return write(Write.newBuilder().setPut(Put.newBuilder().setRecord(record)));
  }

  private static Request write(Write.Builder write) {
    return Request.newBuilder().setWrite(write.setBucket("abc")).build();
  }
}
