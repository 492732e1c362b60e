package quarry.meta.protocol;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.SeenDeletes;

class FourthLevelFieldsTest {
  private static final FieldDescriptor SIZE = ObjectRecord.getDescriptor().findFieldByName("size");
  private final FourthLevelFields.Search search = new FourthLevelFields.Search(SIZE::equals);

  @Test
  void aFieldOfTheThirdLevelIsServedAndKept() {
    Request.Builder request = Request.newBuilder();
    request.getScanBuilder().setPinId(1).setOtherRows(true);
    assertThat(FourthLevelFields.refusalOf(request.build())).isNull();
    assertThat(FourthLevelFields.withoutOptional(request.build())).isEqualTo(request.build());
  }

  @Test
  void aMarkerIsRefusedRatherThanLoseItsCondition() {
    Request.Builder request = batch(1).toBuilder();
    request
        .getWriteBuilder()
        .getBatchBuilder()
        .addOpsBuilder()
        .getDeleteBuilder()
        .setMarkerMs(1)
        .setIfDeletes(SeenDeletes.getDefaultInstance());
    assertNeedsFourthLevel(request.build(), "ifDeletes");
  }

  @Test
  void theMigrationOfANewBucketIsRefusedRatherThanBegunInAnOldOne() {
    Request.Builder request = Request.newBuilder();
    request.getWriteBuilder().getBeginMigrationBuilder();
    assertThat(FourthLevelFields.refusalOf(request.build())).isNull();
    request.getWriteBuilder().getBeginMigrationBuilder().setOfNewBucket(true);
    assertNeedsFourthLevel(request.build(), "ofNewBucket");
  }

  private static void assertNeedsFourthLevel(Request request, String field) {
    assertThat(FourthLevelFields.refusalOf(request))
        .isEqualTo(
            Replies.error(
                ErrorCode.UPGRADE_REQUIRED,
                field + " needs format level 4; run 'quarry-meta upgrade'"));
    assertThat(FourthLevelFields.withoutOptional(request)).isEqualTo(request);
  }

  @Test
  void aFieldIsFoundInAnyOperationOfABatch() {
    assertThat(search.find(batch(0, 0))).isNull();
    assertThat(search.find(batch(0, 7))).isEqualTo(SIZE);
  }

  @Test
  void clearingAFieldKeepsTheRestInOrder() {
    assertThat(search.clear(batch(5, 0, 7))).isEqualTo(batch(0, 0, 0));
  }

  private static Request batch(long... sizes) {
    Request.Builder request = Request.newBuilder();
    for (int i = 0; i < sizes.length; i++) {
      request
          .getWriteBuilder()
          .getBatchBuilder()
          .addOpsBuilder()
          .getPutBuilder()
          .getRecordBuilder()
          .setKey(copyFromUtf8("key-" + i))
          .setSize(sizes[i]);
    }
    return request.build();
  }
}
