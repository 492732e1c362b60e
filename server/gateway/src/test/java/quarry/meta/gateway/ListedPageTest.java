package quarry.meta.gateway;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static quarry.meta.gateway.ScriptedNode.INDEX;
import static quarry.meta.gateway.ScriptedNode.raw;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.gateway.S3Signer.Framing;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.rows.EntryReader;
import quarry.meta.protocol.rows.RecordHead;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import software.amazon.awssdk.http.SdkHttpMethod;

/** XML and dates are written straight from a page's bytes. The SDK's and JDK's parsers judge. */
class ListedPageTest extends S3Fixture {
  private static final List<String> LETTERS =
      List.of("a", "/", "<", ">", "&", "\"", "%", "+", " ", "\r", "é", "\uFB01", "\uFFFD", "😀");
  private static final long YEAR_9999_MS = 253_370_764_800_000L;

  private final Random random = new Random(1);

  private String text(int shortest) {
    return random
        .ints(random.nextInt(shortest, 40), 0, LETTERS.size())
        .mapToObj(LETTERS::get)
        .collect(Collectors.joining());
  }

  /** An MD5, or a little shorter or longer. */
  private String hexEtag() {
    byte[] bytes = new byte[RecordHead.MD5_BYTES + random.nextInt(-1, 2)];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Every field but the key is sometimes absent, so that one kept from a neighbour shows. */
  private ObjectRecord record() {
    return ObjectRecord.newBuilder()
        .setKey(ByteString.copyFromUtf8(text(1)))
        .setEtag(random.nextBoolean() ? text(0) : hexEtag())
        .setSize(random.nextBoolean() ? 0 : random.nextLong(Long.MAX_VALUE))
        .setStorageClass(random.nextBoolean() ? "" : "GLACIER")
        .setModifiedMs(random.nextBoolean() ? 0 : random.nextLong(YEAR_9999_MS))
        .setPartial(random.nextBoolean())
        .build();
  }

  private static Instant shownTime(ObjectRecord record) {
    return Instant.ofEpochSecond(record.getModifiedMs() / 1000);
  }

  /** Writes each record as a stored row that shares nothing with the row before. */
  private static ByteString grouped(List<ObjectRecord> records) throws IOException {
    ByteString.Output rows = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(rows);
    for (ObjectRecord record : records) {
      out.writeRawByte(EntryReader.OBJECT);
      out.writeUInt32NoTag(0);
      out.writeBytesNoTag(record.getKey());
      String etag = record.getEtag();
      int form = etag.matches("[0-9a-f]{30,}") ? RecordHead.ETAG_HEX : 0;
      form = form != 0 && etag.length() == 2 * RecordHead.MD5_BYTES ? RecordHead.ETAG_MD5 : form;
      out.writeRawByte(
          form | RecordHead.CLASSES.indexOf(StorageClasses.of(record)) << RecordHead.CLASS_SHIFT);
      out.writeUInt64NoTag(record.getVersion());
      out.writeUInt64NoTag(record.getModifiedMs());
      out.writeUInt64NoTag(record.getSize());
      switch (form) {
        case RecordHead.ETAG_MD5 -> out.writeRawBytes(HexFormat.of().parseHex(etag));
        case RecordHead.ETAG_HEX -> out.writeByteArrayNoTag(HexFormat.of().parseHex(etag));
        default -> out.writeStringNoTag(etag);
      }
    }
    out.flush();
    return rows.toByteString();
  }

  @Test
  void aLoneCharacterIsEscapedWhereverItLiesInAKey() {
    ObjectPage.Builder page = ObjectPage.newBuilder();
    for (String odd : List.of("<", "&", "]]>", "\r")) {
      for (int place = 0; place < 240; place++) {
        String key = "a".repeat(place / 12) + odd + "b".repeat(place % 12);
        page.addObjectsBuilder().setKey(ByteString.copyFromUtf8(key));
      }
    }
    node.script(_ -> Replies.ok(INDEX, page.build()));

    assertThat(s3.listObjectsV2(r -> r.bucket(BUCKET)).contents())
        .map(object -> ByteString.copyFromUtf8(object.key()))
        .isEqualTo(page.getObjectsList().stream().map(ObjectRecord::getKey).toList());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aFullPageOfOddObjectsIsReadBack(boolean urlEncoded, boolean isGrouped) throws IOException {
    List<ObjectRecord> records = Stream.generate(this::record).limit(1000).toList();
    ObjectPage.Builder listed =
        isGrouped
            ? ObjectPage.newBuilder().setGrouped(grouped(records))
            : ObjectPage.newBuilder().addAllObjects(records);
    node.script(_ -> Replies.ok(INDEX, listed.build()));
    var page = s3.listObjectsV2(r -> r.bucket(BUCKET).encodingType(urlEncoded ? "url" : null));
    assertThat(page.contents())
        .map(o -> tuple(o.key(), o.eTag(), o.size(), o.storageClassAsString(), o.lastModified()))
        .containsExactlyElementsOf(
            records.stream()
                .map(
                    r ->
                        tuple(
                            r.getKey().toStringUtf8(),
                            r.getEtag().isEmpty() ? null : '"' + r.getEtag() + '"',
                            r.getSize(),
                            StorageClasses.of(r),
                            shownTime(r)))
                .toList());
  }

  @Test
  void aHeadsDateHasTheRightWeekdayAndMonth() {
    for (int i = 0; i < 100; i++) {
      ObjectRecord record = record();
      node.script(_ -> Replies.ok(INDEX, record));
      var head = s3.headObject(r -> r.bucket(BUCKET).key("k")).sdkHttpResponse();
      String date = head.firstMatchingHeader("Last-Modified").orElseThrow();
      assertThat(RFC_1123_DATE_TIME.parse(date, Instant::from)).isEqualTo(shownTime(record));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "encoding-type=url&prefix=d%3D1%0A, <Prefix>d=1&#xa;<",
    "encoding-type=url&prefix=d%3D1%2B, <Prefix>d%3D1%2B<",
    "encoding-type=url&prefix=%2541, <Prefix>%2541<",
    "encoding-type=url&prefix=%01, <Prefix>%01<",
    "encoding-type=url&list-type=2&prefix=d%3D1, <Prefix>d%3D1<",
    "prefix=%EF%BF%BE%EF%BF%BFa, <Prefix>&#xfffe;&#xffff;a<"
  })
  void aPrefixIsEchoedSoThatClientsReadItRight(String query, String element) throws IOException {
    String request = S3Signer.sign(SdkHttpMethod.GET, "127.0.0.1/logs?" + query, "", Framing.PLAIN);
    assertThat(raw(endpoint, request)).contains(element);
  }
}
