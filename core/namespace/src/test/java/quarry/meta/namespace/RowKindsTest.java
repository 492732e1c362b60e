package quarry.meta.namespace;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.RowScope;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

class RowKindsTest {
  private final RowLog leader = new RowLog();
  private final TestNode node = new TestNode(WriteLimits.DEFAULT, 0);

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNKNOWN")
  void everyKindIsInOneScope(RowKind kind) {
    assertThat(RowScope.values()).filteredOn(scope -> scope.includes(kind.first())).hasSize(1);
    assertThat(RowKind.of(kind.first())).isEqualTo(kind);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Znew", "anew", "mnew", "qnew", "ynew"})
  void aRowOfANewKindIsNoChangeAndNoObjectAndPassesTheAudit(String key) {
    LoggedPayload entry = apply(new Row(key.getBytes(UTF_8), new byte[] {1}));

    assertThat(LoggedChanges.of(entry.bytes())).isEmpty();
    assertThat(node.namespace.totals().objects()).isZero();
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
    assertThat(Audit.matches(node.store, node.store.splits(3), Runnable::run)).isTrue();
    Changes ofTenant = new Changes(0, ChangeFilter.limitedTo(List.of("new")), false);
    ofTenant.add(1, 0, entry.bytes());
    assertThat(ofTenant.bytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"anew", "mnew", "qnew"})
  void theAuditMissesNoLostRowOfData(String key) {
    apply(new Row(key.getBytes(UTF_8), new byte[] {1}));
    node.store.write(List.of(new Row(key.getBytes(UTF_8), null)));

    assertThat(node.audit()).isEqualTo(Audit.Verdict.DIFFERS);
    assertThat(Audit.matches(node.store, node.store.splits(3), Runnable::run)).isFalse();
  }

  @Test
  void aBucketsRowIsNeverReplacedSinceThatWouldReadAsItsCreation() {
    byte[] key = Keys.bucket(copyFromUtf8("photos"));
    apply(new Row(key, Records.encodeBucket(1)));

    assertThatThrownBy(() -> apply(new Row(key, Records.encodeBucket(2))))
        .hasMessageContaining("cannot be replaced");
  }

  @Test
  void aScanAndThenFullEntriesGiveEveryRowOfDataAndNoOther() throws IOException {
    for (String key : List.of("Z1", "a1", "m1", "m2", "q1", "y1")) {
      apply(new Row(key.getBytes(UTF_8), new byte[3000]));
    }
    Pin pin = pin();
    LoggedPayload later =
        apply(
            new Row("m1".getBytes(UTF_8), null),
            new Row("y1".getBytes(UTF_8), null),
            new Row("q2".getBytes(UTF_8), "new".getBytes(UTF_8)));

    List<ScanPage> pages = new ArrayList<>();
    Scan.Builder scan =
        Scan.newBuilder().setPinId(pin.getPinId()).setOtherRows(true).setMaxBytes(1);
    do {
      pages.add(Requests.body(read(scan), ScanPage.parser()));
    } while (!scan.setFrom(pages.getLast().getNext()).getFrom().isEmpty());
    Changes full = new Changes(0, ChangeFilter.NONE, true);
    full.add(later.index(), 0, later.bytes());

    assertThat(pages)
        .hasSizeGreaterThan(1)
        .flatExtracting(ScanPage::getOtherRowsList)
        .extracting(row -> row.getKey().toStringUtf8())
        .containsExactly("a1", "m1", "m2", "q1");
    assertThat(ChangePage.parseFrom(full.finish()).getEntries(0).getOtherRowsList())
        .extracting(row -> row.getKey().concat(row.getValue()).toStringUtf8())
        .containsExactly("m1", "q2new");
  }

  @Test
  void aProgramThatWouldCopyOnlyBucketsAndObjectsIsRefusedOnceThereIsOtherData() {
    Scan.Builder copy = Scan.newBuilder().setFullRecords(true);
    apply(new Row("y1".getBytes(UTF_8), new byte[1]));
    assertThat(read(copy.setPinId(pin().getPinId())).getError()).isEqualTo(ErrorCode.OK);

    apply(new Row("m1".getBytes(UTF_8), new byte[1]));
    assertThat(read(copy.setPinId(pin().getPinId())).getMessage()).contains("would leave out");
    assertThat(read(copy.setKnowsOtherRows(true)).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aTenantGetsNoOtherRows() {
    apply(new Row("m1".getBytes(UTF_8), new byte[1]));
    Request.Builder scan = Request.newBuilder().setScan(Scan.newBuilder().setOtherRows(true));

    assertThat(node.read(scan.addCallerBuckets("m*").build()).getError())
        .isEqualTo(ErrorCode.ACCESS_DENIED);
  }

  private Pin pin() {
    Request open = Request.newBuilder().setOpenPin(OpenPin.newBuilder()).build();
    return Requests.body(node.read(open), Pin.parser());
  }

  private Reply read(Scan.Builder scan) {
    return node.read(Request.newBuilder().setScan(scan).build());
  }

  private LoggedPayload apply(Row... rows) {
    node.log.add(leader.append(rows));
    node.namespace.apply(List.of(node.log.getLast()), node.log.size(), new byte[0]);
    return node.log.getLast();
  }
}
