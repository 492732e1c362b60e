package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.utf8;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** A reader is refused at each change of a kind that it has not named, and nowhere else. */
class ChangeKindsTest {
  private final TestNode node = TestNode.with("k");

  /** Logs a change of every kind that format level 3 has. */
  ChangeKindsTest() {
    node.write(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setOwner("ann")));
    Write.Builder write = Requests.write();
    write.getBeginUploadBuilder().getRecordBuilder().setKey(utf8("k"));
    long id = Requests.body(node.write(write), WriteResult.parser()).getVersion();
    write.getPutPartBuilder().setKey(utf8("k")).setUploadId(id).getPartBuilder().setNumber(1);
    node.write(write);
    write.getAbortUploadBuilder().setKey(utf8("k")).setUploadId(id);
    node.write(write);
    node.write(Requests.delete("k"));
    node.write(Requests.deleteBucket());
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
  void theEntriesWithAnUnnamedKindAreRefused(Change.Kind unknown) {
    Set<Change.Kind> known = EnumSet.complementOf(EnumSet.of(unknown, Change.Kind.UNRECOGNIZED));
    ReadChanges.Builder read = ReadChanges.newBuilder().addAllKnownKinds(known);

    node.write(Requests.createBucket());
    node.write(Requests.versioning(Versioning.VERSIONING_ENABLED));
    node.write(Requests.delete("k"));

    assertThat(refused(read))
        .isNotEmpty()
        .isEqualTo(
            node.log.stream()
                .filter(
                    entry ->
                        LoggedChanges.of(entry.bytes()).stream()
                            .anyMatch(change -> change.getKind() == unknown))
                .toList());
    assertThat(refused(read.setBucket("another"))).isEmpty();
  }

  @Test
  void aReaderThatNamesNoKindGetsThoseOfReleaseFiveAndNoLaterOne() {
    assertThat(refused(ReadChanges.newBuilder())).isEmpty();
    assertThat(ChangeKinds.knownTo(ReadChanges.getDefaultInstance()))
        .extracting(Change.Kind::getNumber)
        .containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void noLaterKindIsHiddenFromReadersWithoutTheObjectModel() {
    assertThat(
            Arrays.stream(RowKind.values())
                .filter(
                    kind ->
                        kind.codec() instanceof RowCodec.Streamed codec
                            && codec.needsObjectModel()))
        .containsExactly(
            RowKind.BUCKET_CONFIG, RowKind.UPLOAD, RowKind.PART_REMOVAL, RowKind.WAITING_REMOVAL);
  }

  private List<LoggedPayload> refused(ReadChanges.Builder read) {
    ChangeFilter filter =
        ChangeFilter.of(Request.newBuilder().setReadChanges(read.setObjectModel(true)).build());
    return node.log.stream().filter(entry -> isRefused(entry, filter)).toList();
  }

  private static boolean isRefused(LoggedPayload entry, ChangeFilter filter) {
    Changes page = new Changes(0, filter, false);
    try {
      page.add(entry.index(), 0, entry.bytes());
      return false;
    } catch (Changes.Refusal refusal) {
      assertThat(refusal.reply().getCause()).isEqualTo(Cause.UNKNOWN_CHANGE_KIND);
      assertThat(page.bytes()).isZero();
      return true;
    }
  }
}
