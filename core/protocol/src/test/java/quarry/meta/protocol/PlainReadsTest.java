package quarry.meta.protocol;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.PlainReads.Offer;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.PageForm;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/** Compares the hand-written decoder with the generated parser and {@link Validation}. */
class PlainReadsTest {
  private static final Request STAT =
      Request.newBuilder()
          .setId(300)
          .setHistoryId(7)
          .setSeenIndex(300)
          .setSeenEra(-8)
          .setStat(Stat.newBuilder().setBucket("a.c").setKey(copyFromUtf8("dir/é")))
          .build();
  private static final Request LIST =
      STAT.toBuilder()
          .setMaxStalenessMs(5)
          .setMinIndex(9)
          .setClusterId("c")
          .setRequireComplete(true)
          .setPageForm(PageForm.GROUPED_PAGE)
          .setListObjects(
              ListObjects.newBuilder()
                  .setBucket("abc")
                  .setPrefix(copyFromUtf8("dir/"))
                  .setDelimiter(copyFromUtf8("→"))
                  .setStartAfter(copyFromUtf8("dir/a"))
                  .setContinuationToken("token")
                  .setMaxKeys(2))
          .build();

  private final long seed = Long.getLong("seed", 1);
  private final Random random = new Random(seed);
  private PlainReads batch = PlainReads.take();

  @Test
  void agreesOnEveryFrameThatIsCutShortOrHasOneByteChanged() throws IOException {
    for (byte[] whole : List.of(STAT.toByteArray(), LIST.toByteArray())) {
      for (int at = 0; at < whole.length; at++) {
        compare(Arrays.copyOf(whole, at));
        for (int value = 0; value < 256; value++) {
          byte[] changed = whole.clone();
          changed[at] = (byte) value;
          assertThat(compare(whole)).isTrue();
          compare(changed);
        }
      }
    }
  }

  @Test
  void agreesOnFieldsThatAreRepeatedReorderedPaddedOrUnknown() throws IOException {
    int frames = Integer.getInteger("frames", 100_000);
    int taken = 0;
    for (int i = 0; i < frames; i++) {
      String operation = random.nextBoolean() ? "stat" : "list_objects";
      byte[] frame = fields(Request.getDescriptor(), List.of("id", operation));
      taken += compare(frame) ? 1 : 0;
      compare(Arrays.copyOf(frame, random.nextInt(frame.length + 1)));
    }
    assertThat(taken).isGreaterThan(frames / 10);
  }

  @Test
  void takesEveryValidStat() {
    for (String bucket : List.of("abc", "a.b-c", "1.2.3", "1.2.3.4", "a..b", "b".repeat(63), "")) {
      for (String key : List.of("", "\0", "é".repeat(512), "k".repeat(1024), "k".repeat(1025))) {
        Stat.Builder stat = Stat.newBuilder().setBucket(bucket).setKey(copyFromUtf8(key));
        Request request = Request.newBuilder().setStat(stat).build();
        assertThat(PlainReads.of(request) != null).isEqualTo(Validation.check(request) == null);
      }
    }
  }

  @Test
  void judgesEveryCharacterOfABucketsNameAsTheRulesDo() {
    for (int length : List.of(1, 2, 3, 7, 8, 9, 16, 17, 63, 64)) {
      for (int at = 0; at < length; at++) {
        for (char c = 0; c < 256; c++) {
          String bucket = "b".repeat(at) + c + "7".repeat(length - at - 1);
          Request request =
              STAT.toBuilder().setStat(STAT.getStat().toBuilder().setBucket(bucket)).build();
          assertThat(PlainReads.of(request) != null)
              .as(bucket)
              .isEqualTo(Validation.check(request) == null);
        }
      }
    }
  }

  @Test
  void aBatchIsWithinPatternsOnlyIfEveryReadIs() throws IOException {
    for (String bucket : List.of("acme-a", "acme", "acme-b")) {
      compare(
          STAT.toBuilder()
              .setStat(STAT.getStat().toBuilder().setBucket(bucket))
              .build()
              .toByteArray());
    }
    assertThat(batch.isWithin(List.of("acme*"))).isTrue();
    assertThat(batch.isWithin(List.of("acme-*", "acme"))).isTrue();
    assertThat(batch.isWithin(List.of("acme-*"))).isFalse();
    assertThat(batch.isWithin(List.of("acme-a", "acme"))).isFalse();
  }

  /** Offers a frame to a batch that holds earlier ones, and returns whether it is a plain read. */
  private boolean compare(byte[] frame) throws IOException {
    Offer offer = batch.offer(frame, 0, frame.length);
    if (offer == Offer.NEEDS_ANOTHER_BATCH) {
      batch.release();
      batch = PlainReads.take();
      offer = batch.offer(frame, 0, frame.length);
    }
    if (offer == Offer.NOT_PLAIN) {
      return false;
    }
    Request parsed = Request.parseFrom(frame);
    assertThat(Validation.check(parsed)).as("seed %d: %s", seed, parsed).isNull();
    Request.Builder expected = parsed.toBuilder();
    if (parsed.hasListObjects()) {
      expected.getListObjectsBuilder().setMaxKeys(Limits.pageKeys(parsed.getListObjects()));
    }
    assertThat(rebuild(batch.get(batch.count() - 1)))
        .as("seed %d", seed)
        .isEqualTo(expected.build());
    return true;
  }

  /** Builds the request from the batch's envelope and the read's decoded fields. */
  private Request rebuild(PlainRead read) {
    Request.Builder request =
        batch.envelope().toBuilder()
            .setId(read.id)
            .setMinIndex(read.minIndex)
            .setSeenIndex(read.seenIndex)
            .setPageFormValue(read.pageForm);
    ByteString bucket = text(read.bucketAt, read.bucketLength);
    ByteString name = text(read.nameAt, read.nameLength);
    if (!read.isList) {
      return request.setStat(Stat.newBuilder().setBucketBytes(bucket).setKey(name)).build();
    }
    return request
        .setListObjects(
            ListObjects.newBuilder()
                .setBucketBytes(bucket)
                .setPrefix(name)
                .setDelimiter(text(read.delimiterAt, read.delimiterLength))
                .setStartAfter(text(read.startAfterAt, read.startAfterLength))
                .setContinuationTokenBytes(text(read.tokenAt, read.tokenLength))
                .setMaxKeys(read.pageKeys))
        .build();
  }

  private ByteString text(int at, int length) {
    return ByteString.copyFrom(batch.bytes(), at, length);
  }

  /** The usual fields and a few others, in any order. A field that is added later is tried too. */
  private byte[] fields(Descriptor type, List<String> usual) {
    List<FieldDescriptor> all = type.getFields();
    List<FieldDescriptor> chosen = new ArrayList<>(all);
    chosen.removeIf(field -> !usual.contains(field.getName()));
    while (!all.isEmpty() && random.nextBoolean()) {
      chosen.add(all.get(random.nextInt(all.size())));
    }
    Collections.shuffle(chosen, random);
    ByteString.Output out = ByteString.newOutput();
    for (FieldDescriptor field : chosen) {
      int wireType = field.getLiteType().getWireType();
      varint(seldom() ? random.nextInt(1024) : field.getNumber() << 3 | wireType, out);
      if (wireType == WireFormat.WIRETYPE_VARINT) {
        varint(random.nextLong() >>> random.nextInt(64), out);
        continue;
      }
      byte[] value =
          field.getType() == FieldDescriptor.Type.MESSAGE
              ? fields(field.getMessageType(), List.of("bucket", "key"))
              : text(wireType == WireFormat.WIRETYPE_FIXED64 ? Long.BYTES : textLength());
      if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        varint(value.length + (seldom() ? random.nextInt(-3, 4) : 0), out);
      }
      out.write(value, 0, value.length);
    }
    return out.toByteString().toByteArray();
  }

  /** Mostly short, and otherwise next to a power of two, as every limit is. */
  private int textLength() {
    return seldom() ? (1 << random.nextInt(13)) + random.nextInt(-1, 2) : random.nextInt(20);
  }

  private byte[] text(int length) {
    byte[] text = "a".repeat(length).getBytes(UTF_8);
    if (length > 1 && random.nextInt(4) == 0) {
      int at = random.nextInt(length - 1);
      text[at] = (byte) (random.nextBoolean() ? 0xC3 : 'a');
      text[at + 1] = (byte) random.nextInt(256);
    }
    return text;
  }

  /** Sometimes with more bytes than it needs, or may have. */
  private void varint(long value, ByteString.Output out) {
    int padding = seldom() ? random.nextInt(11) : 0;
    long rest = value;
    for (; rest >>> 7 != 0 || padding-- > 0; rest >>>= 7) {
      out.write((int) rest | 0x80);
    }
    out.write((int) rest);
  }

  private boolean seldom() {
    return random.nextInt(20) == 0;
  }
}
