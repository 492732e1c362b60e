package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.utf8;
import static quarry.meta.protocol.wire.CallerAge.BEFORE_LEVEL_THREE;
import static quarry.meta.protocol.wire.CallerAge.CURRENT_CALLER;
import static quarry.meta.protocol.wire.CallerAge.MAY_NOT_KNOW_ATTRIBUTES;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Write;

/** A program of release 0.3.0 keeps each field that format level 3 added, or is refused. */
class OldProgramsTest {
  private static final int LAST_OLD_FIELD = ObjectRecord.PARTIAL_FIELD_NUMBER;

  /** No put sets these. VersionsTest shows that the service ignores or refuses them. */
  private static final Set<String> OF_VERSIONS =
      Set.of("version_id", "null_rank", "delete_marker", "latest");

  private final TestNode node = TestNode.with();

  static Stream<FieldDescriptor> newFields() {
    return ObjectRecord.getDescriptor().getFields().stream()
        .filter(
            field -> field.getNumber() != ObjectRecord.BODY_OMITTED_FIELD_NUMBER) // Never stored.
        .filter(field -> !OF_VERSIONS.contains(field.getName()))
        .filter(field -> field.getNumber() > LAST_OLD_FIELD);
  }

  @ParameterizedTest
  @MethodSource("newFields")
  void puttingBackTheKnownFieldsKeepsItOrIsRefused(FieldDescriptor field) {
    ObjectRecord before = storeWith(field);
    for (CallerAge age : List.of(BEFORE_LEVEL_THREE, MAY_NOT_KNOW_ATTRIBUTES)) {
      Put.Builder put = knownFields(node.stat("k"), "k").setKeepModified(true);
      put.getRecordBuilder().setStorageClass("GLACIER");

      Reply reply = write(age, Requests.write().setPut(put));

      assertThat(reply.getError() == ErrorCode.OK).isEqualTo(before.getAttributes().isEmpty());
      newFields()
          .forEach(
              each -> assertThat(node.stat("k").getField(each)).isEqualTo(before.getField(each)));
    }
  }

  @Test
  void attributesSurviveAMoveToOtherStorageOrAnotherKey() {
    ObjectRecord stored = storeWith(attributes());
    Put.Builder tiered = knownFields(stored, "k").setIfVersion(stored.getVersion());
    tiered.getRecordBuilder().setLocation(utf8("cold"));
    Batch.Builder move = Batch.newBuilder();
    move.addOpsBuilder().setDelete(Requests.delete("k").getDelete());
    move.addOpsBuilder().setPut(knownFields(stored, "moved"));

    for (Write.Builder write :
        List.of(Requests.write().setPut(tiered), Requests.write().setBatch(move))) {
      assertThat(write(MAY_NOT_KNOW_ATTRIBUTES, write).getMessage()).contains("attributes");
      assertThat(node.stat("k")).isEqualTo(stored);
    }
    assertThat(write(CURRENT_CALLER, Requests.write().setBatch(move)).getError())
        .isEqualTo(ErrorCode.OK);
  }

  @Test
  void theSameBytesMayBeUploadedAgainWithoutAttributes() {
    Put.Builder again = knownFields(storeWith(attributes()), "k");
    again.getRecordBuilder().setLocation(utf8("another blob"));

    assertThat(write(BEFORE_LEVEL_THREE, Requests.write().setPut(again)).getError())
        .isEqualTo(ErrorCode.OK);
    assertThat(node.stat("k").getAttributes()).isEmpty();
  }

  private static FieldDescriptor attributes() {
    return ObjectRecord.getDescriptor().findFieldByNumber(ObjectRecord.ATTRIBUTES_FIELD_NUMBER);
  }

  private ObjectRecord storeWith(FieldDescriptor field) {
    Put.Builder put = plain("k");
    ObjectRecord.Builder record = put.getRecordBuilder();
    switch (field.getName()) {
      case "attributes" -> record.setAttributes(utf8("acl=private"));
      case "placed_ms" -> record.setPlacedMs(900);
      case "upload_id", "part_count", "part_list" ->
          record.clearLocation().addPartListBuilder().setNumber(1).setSize(5).setEtag("p");
      default -> throw new AssertionError("teach NewData and this test about " + field);
    }
    store(put.setKeepModified(true));
    ObjectRecord stored = node.stat("k");
    assertThat(field.isRepeated() || stored.hasField(field)).isTrue();
    return stored;
  }

  private static Put.Builder plain(String key) {
    Put.Builder put = Requests.putOf(key, "e");
    put.getRecordBuilder().setSize(5).setModifiedMs(500).setLocation(utf8("blob of " + key));
    return put;
  }

  private static Put.Builder knownFields(ObjectRecord read, String key) {
    ObjectRecord.Builder known = read.toBuilder().setKey(utf8(key)).clearVersion();
    newFields().forEach(known::clearField);
    return Put.newBuilder().setRecord(known);
  }

  private void store(Put.Builder put) {
    assertThat(node.write(Requests.write().setPut(put)).getError()).isEqualTo(ErrorCode.OK);
  }

  private Reply write(CallerAge age, Write.Builder write) {
    return node.write(Requests.request(write).toBuilder().setCallerAge(age).build());
  }
}
