package quarry.meta.ledgerview.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigInteger;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.PrefixUsage;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.ScanPage;

/** What large records and long keys make the mirror hold. */
class HeavyInputTest {
  private static final ObjectRecord SEEN =
      ObjectRecord.newBuilder()
          .setSize(3)
          .setEtag("etag")
          .setStorageClass("GLACIER")
          .setModifiedMs(5)
          .setVersion(7)
          .build();

  @Test
  void aHeavyPageKeepsAllThatAViewCanSeeAndNothingElse() throws InvalidProtocolBufferException {
    ObjectRecord.Builder whole =
        SEEN.toBuilder()
            .setBody(ByteString.copyFromUtf8("abc"))
            .setLocation(ByteString.copyFromUtf8("disk"))
            .setContentType("text/plain");
    for (int i = 0; i < 500; i++) {
      whole.addUserMetadataBuilder().setName(Integer.toString(i));
    }

    Reply lean = LeanPages.of(Replies.ok(9, pageOf(whole.build())));

    assertThat(lean.getIndex()).isEqualTo(9);
    assertThat(ChangePage.parseFrom(lean.getBody()).equals(pageOf(SEEN))).isTrue();
  }

  @Test
  void longPrefixesFillABatchByTheirBytes() {
    PrefixUsage view = new PrefixUsage(PrefixUsage.MAX_DEPTH);
    int batchRows = Pacing.of(view.table(), false).batchRows();
    RowChanges changes = new RowChanges(view);

    for (int i = 0; changes.size() < batchRows; i++) {
      ByteString key = ByteString.copyFromUtf8("%0990d/".formatted(i) + "d/".repeat(15) + "a");
      changes.apply(Change.newBuilder().setBucket("logs").setKey(key).setAfter(SEEN).build());
    }

    assertThat(changes.drain().size() * 1024L).isBetween(16L << 20, 40L << 20);
    assertThat(changes.size()).isZero();
  }

  @Test
  void oldVersionsThatOutgrowALongAreBilledExactly() {
    ScanPage.Builder page = ScanPage.newBuilder();
    page.addOldVersionsBuilder()
        .setBucket("logs")
        .setStorageClass("STANDARD")
        .setVersions(5)
        .setBytes(7)
        .setLargeUnits(8);
    RowChanges changes = new RowChanges(new BucketUsage());

    changes.add(page.build());

    assertThat(changes.drain().getFirst().values())
        .containsExactly(5L, BigInteger.TWO.pow(65).add(BigInteger.valueOf(7)));
  }

  private static ChangePage pageOf(ObjectRecord record) {
    Change.Builder change =
        Change.newBuilder().setBucket("logs").setKey(ByteString.copyFromUtf8("k")).setBy("job");
    ChangeEntry.Builder entry =
        ChangeEntry.newBuilder()
            .setIndex(8)
            .setTimeMs(6)
            .setHash(4)
            .addChanges(change.clone().setBefore(record))
            .addChanges(change.clone().setAfter(record))
            .addAllChanges(
                Collections.nCopies(500, change.setBefore(record).setAfter(record).build()));
    return ChangePage.newBuilder()
        .addEntries(entry)
        .addTimeEntries(ChangeEntry.newBuilder().setIndex(9).setTimeMs(7))
        .setLastIndex(9)
        .setCursor(LogCursor.newBuilder().setIndex(9).setHash(2))
        .build();
  }
}
