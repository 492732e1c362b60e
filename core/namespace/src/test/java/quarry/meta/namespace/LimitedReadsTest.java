package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.read.Pins;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.BucketPatterns;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

/** What a caller that is limited to some buckets gets from the reads that span buckets. */
class LimitedReadsTest {
  /** Names that are each other's prefixes, or sort between a name and its objects. */
  private static final List<String> BUCKETS =
      List.of("aaa", "abc", "abc-1", "abc.1", "abc0", "abcd", "abd", "b00", "zzz");

  private static final List<String> PATTERNS =
      List.of("abc", "abc*", "abc-*", "ab*", "abc.1", "abcd", "a*", "b*", "nope", "zzz", "zzzz*");

  private final TestNode node = new TestNode(WriteLimits.DEFAULT, 1 << 20);

  @BeforeEach
  void fill() {
    for (String bucket : BUCKETS) {
      node.write(Requests.createBucket().setBucket(bucket));
      node.write(Requests.put("k", "e").setBucket(bucket));
    }
  }

  @Test
  void everyPairOfPatternsShowsExactlyItsBuckets() throws IOException {
    for (String first : PATTERNS) {
      for (String second : PATTERNS) {
        List<String> patterns = List.of(first, second);
        List<String> expected =
            BUCKETS.stream()
                .filter(name -> name.matches(regex(first) + "|" + regex(second)))
                .toList();
        assertThat(BUCKETS).filteredOn(b -> BucketPatterns.allow(patterns, b)).isEqualTo(expected);
        assertThat(listed(patterns)).as("%s", patterns).isEqualTo(expected);
        assertThat(scanned(patterns)).as("%s", patterns).isEqualTo(expected);
        assertThat(changed(patterns))
            .as("%s", patterns)
            .isEqualTo(expected.stream().flatMap(name -> Stream.of(name, name)).toList());
      }
    }
  }

  @Test
  void tenantsCannotTakeEveryPin() {
    Request open = Request.newBuilder().setOpenPin(OpenPin.getDefaultInstance()).build();
    Request limited = open.toBuilder().addCallerBuckets("abc").build();
    assertThat(Stream.generate(() -> node.read(limited).getError()).limit(Pins.MAX_PINS))
        .filteredOn(ErrorCode.OK::equals)
        .hasSize(Pins.MAX_PINS / 2);
    assertThat(node.read(open).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void eachCredentialLeavesAsManyPinsAsItTakes() {
    Request.Builder open = Request.newBuilder().setOpenPin(OpenPin.getDefaultInstance());
    Request.Builder limited = open.clone().addCallerBuckets("abc");

    assertThat(takeAll(open, "reader")).isEqualTo(128);
    assertThat(takeAll(limited, "one tenant")).isEqualTo(64);
    assertThat(takeAll(limited, "another")).isEqualTo(32);
    assertThat(takeAll(open, "backup")).isEqualTo(16);
  }

  @Test
  void aBackupAndATenantGetAPinThoughOthersHaveTakenAllThatTheyMay() {
    Request.Builder open = Request.newBuilder().setOpenPin(OpenPin.getDefaultInstance());
    Request.Builder limited = open.clone().addCallerBuckets("abc");
    for (int i = 0; i < 8; i++) {
      takeAll(limited, "tenant " + i);
    }
    for (int i = 0; i < 8; i++) {
      takeAll(open, "reader " + i);
    }

    assertThat(takeAll(open, "backup")).isOne();
    assertThat(takeAll(limited, "another tenant")).isOne();
  }

  @Test
  void aBackupDisplacesATenantsOnlyPinButNobodyDisplacesABackups() {
    Request.Builder open = Request.newBuilder().setOpenPin(OpenPin.getDefaultInstance());
    Request tenant = open.clone().addCallerBuckets("abc").setCallerKeyId("tenant").build();
    assertThat(node.read(tenant).getError()).isEqualTo(ErrorCode.OK);

    for (int i = 0; i < Pins.MAX_PINS; i++) {
      Reply reply = node.read(open.setCallerKeyId("backup " + i).build());
      assertThat(reply.getError()).isEqualTo(ErrorCode.OK);
    }

    assertThat(node.read(tenant).getError()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(takeAll(open, "one too many")).isZero();
  }

  @Test
  void aTenantReadsOnlyThroughItsOwnPinEvenBeforeTheNodeAppliesADeletion() {
    Request.Builder open = Request.newBuilder().setOpenPin(OpenPin.getDefaultInstance());
    Request.Builder tenant = Request.newBuilder().addCallerBuckets("abc").setCallerKeyId("tenant");
    long pin =
        Requests.body(node.read(open.mergeFrom(tenant.build()).build()), Pin.parser()).getPinId();
    Scan scan = Scan.newBuilder().setPinId(pin).build();

    assertThat(node.read(tenant.setScan(scan).build()).getError()).isEqualTo(ErrorCode.OK);
    assertThat(node.read(tenant.setCallerKeyId("heir").build()).getError())
        .isEqualTo(ErrorCode.PIN_LOST);
    assertThat(node.read(Request.newBuilder().setScan(scan).build()).getError())
        .isEqualTo(ErrorCode.OK);
  }

  private long takeAll(Request.Builder open, String keyId) {
    Request request = open.setCallerKeyId(keyId).build();
    return Stream.generate(() -> node.read(request).getError())
        .limit(Pins.MAX_PINS)
        .filter(ErrorCode.OK::equals)
        .count();
  }

  private static String regex(String pattern) {
    return pattern.replace(".", "\\.").replace("*", ".*");
  }

  private List<String> listed(List<String> patterns) {
    Request.Builder request = Request.newBuilder().addAllCallerBuckets(patterns);
    Reply reply = node.read(request.setListBuckets(ListBuckets.getDefaultInstance()).build());
    return Requests.body(reply, BucketPage.parser()).getBucketsList().stream()
        .map(BucketRecord::getName)
        .toList();
  }

  private List<String> scanned(List<String> patterns) {
    Request.Builder request = Request.newBuilder().addAllCallerBuckets(patterns);
    Reply reply = node.read(request.setScan(Scan.getDefaultInstance()).build());
    return Requests.body(reply, ScanPage.parser()).getBucketsList().stream()
        .map(BucketObjects::getBucket)
        .toList();
  }

  /** Each entry holds one change, and one that shows none must not be there at all. */
  private List<String> changed(List<String> patterns) throws IOException {
    Changes page = new Changes(0, ChangeFilter.limitedTo(patterns), false);
    node.log.forEach(entry -> page.add(entry.index(), 1, entry.bytes()));
    return ChangePage.parseFrom(page.finish()).getEntriesList().stream()
        .map(entry -> entry.getChanges(0).getBucket())
        .toList();
  }
}
