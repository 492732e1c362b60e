package quarry.meta.namespace;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import quarry.meta.namespace.codec.MalformedException;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.read.Tokens;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;

/**
 * Round trips, and damaged input, which may be refused but must not break a decoder. To fuzz with
 * coverage guidance, set {@code JAZZER_FUZZ=1} and run {@link #fuzz}.
 */
class CodecTest {
  private static final ListObjects LIST = Requests.listOf("", "").build();
  private static final Tokens TOKENS = new Tokens("cluster");
  private static final List<byte[]> SAMPLES = samples();

  @Property(tries = 2000)
  void recordsRoundTrip(@ForAll("records") ObjectRecord record) {
    byte[] stored = Records.encode(record, record.getVersion(), record.getModifiedMs());

    assertThat(Records.decode(stored)).isEqualTo(record);
    assertThat(Records.decode(Records.withoutBody(stored)))
        .isEqualTo(record.toBuilder().clearBody().build());
  }

  @Property
  void tokensRoundTripInTheirOwnClusterOnly(@ForAll byte[] name) {
    String token = new String(TOKENS.encode(LIST, ByteString.copyFrom(name)), US_ASCII);
    ListObjects next = LIST.toBuilder().setContinuationToken(token).build();

    assertThat(token).matches("[\\w-]+");
    assertThat(TOKENS.startAfter(next)).isEqualTo(ByteString.copyFrom(name));
    assertThat(new Tokens("another").startAfter(next)).isNull();
  }

  @Property(tries = 20_000)
  void damagedInputIsRefusedCleanly(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] sample = SAMPLES.get(random.nextInt(SAMPLES.size()));
    byte[] input = Arrays.copyOf(sample, sample.length - random.nextInt(3));
    for (int flips = random.nextInt(4); flips > 0; flips--) {
      input[random.nextInt(input.length)] = (byte) random.nextInt();
    }
    decodeEveryWay(input);
    assertThat(nameIn(new String(input, UTF_8))).isIn(null, Requests.utf8("some/key"));
  }

  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "60s")
  void fuzz(byte[] input) {
    decodeEveryWay(input);
  }

  private static void decodeEveryWay(byte[] input) {
    for (String token :
        List.of(new String(input, UTF_8), Base64.getUrlEncoder().encodeToString(input))) {
      // The checksum is no secret, and the fuzzer finds it. Only what we would issue may pass.
      ByteString name = nameIn(token);
      if (name != null && !token.isEmpty()) {
        assertThat(Base64.getUrlDecoder().decode(TOKENS.encode(LIST, name)))
            .isEqualTo(Base64.getUrlDecoder().decode(token));
      }
    }
    acceptsOrRefuses(
        () -> {
          ObjectRecord record = Records.decode(input);
          byte[] again = Records.encode(record, record.getVersion(), record.getModifiedMs());
          assertThat(Records.decode(again).getEtag()).isEqualTo(record.getEtag());
        });
    acceptsOrRefuses(
        () -> {
          ByteString again = Payload.decode(ByteString.copyFrom(input)).encode();
          assertThat(Payload.decode(again).encode()).isEqualTo(again);
          LoggedChanges.of(again);
        });
  }

  @Provide
  Arbitrary<ObjectRecord> records() {
    Arbitrary<String> text = Arbitraries.strings().withChars("a/é 0").ofMaxLength(40);
    Arbitrary<String> etags =
        Arbitraries.oneOf(
            text, Arbitraries.strings().withChars("09afF").ofMinLength(30).ofMaxLength(34));
    Arbitrary<String> classes = Arbitraries.oneOf(text, Arbitraries.of("GLACIER", "STANDARD_IA"));
    return Combinators.combine(
            etags,
            classes,
            text,
            text.list().ofMaxSize(2),
            text.optional(),
            Arbitraries.longs().list().ofSize(3))
        .as(
            (etag, storageClass, location, metadata, body, numbers) -> {
              ObjectRecord.Builder record = ObjectRecord.newBuilder().setEtag(etag);
              record.setStorageClass(storageClass).setLocation(Requests.utf8(location));
              record
                  .setSize(numbers.get(0))
                  .setVersion(numbers.get(1))
                  .setModifiedMs(numbers.get(2));
              metadata.forEach(
                  value ->
                      record.addUserMetadata(
                          MetadataEntry.newBuilder().setName("n").setValue(value)));
              body.map(Requests::utf8).ifPresent(record::setBody);
              return record.build();
            });
  }

  private static @Nullable ByteString nameIn(String token) {
    return TOKENS.startAfter(LIST.toBuilder().setContinuationToken(token).build());
  }

  private static void acceptsOrRefuses(Runnable decode) {
    try {
      decode.run();
    } catch (MalformedException refusal) {
      assertThat(refusal).message().isNotBlank();
    }
  }

  private static List<byte[]> samples() {
    TestNode node = TestNode.with("some/key");
    Put.Builder put = Requests.putOf("some/key", "00ff");
    put.getRecordBuilder()
        .setStorageClass("COLD")
        .setLocation(Requests.utf8("x"))
        .setBody(Requests.utf8("y"));
    node.write(Requests.request(Requests.write().setPut(put), node.openSession(), 1, 1));
    return List.of(
        node.log.getLast().bytes().toByteArray(),
        Records.encode(put.getRecord(), 1, 2),
        TOKENS.encode(LIST, Requests.utf8("some/key")));
  }
}
