package quarry.meta.protocol;

import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.RecordTest;

/** Applies a {@link RecordTest}, for the leader and for the S3 port alike. */
public final class RecordTests {
  public static final String DATA_ELSEWHERE =
      "this object's data is in Quarry; quarry-meta holds only its metadata";

  public static final String HAS_ATTRIBUTES =
      "the source has attributes that only Quarry reads, so its ACL or tags cannot be replaced"
          + " here; copy it through Quarry, or leave out x-amz-acl and x-amz-tagging-directive to"
          + " keep them";

  private RecordTests() {}

  public static boolean meetsConditions(RecordTest test, ObjectRecord record) {
    return (!test.hasEtagIn() || test.getEtagIn().getEtagsList().contains(record.getEtag()))
        && !test.getEtagNotIn().getEtagsList().contains(record.getEtag())
        && (!test.hasModifiedFromMs() || record.getModifiedMs() >= test.getModifiedFromMs())
        && (!test.hasModifiedBeforeMs() || record.getModifiedMs() < test.getModifiedBeforeMs());
  }

  public static boolean hasUnwantedAttributes(RecordTest test, ObjectRecord record) {
    return test.getLacksAttributes() && !record.getAttributes().isEmpty();
  }

  public static boolean lacksRequiredData(RecordTest test, ObjectRecord record) {
    return test.getHoldsData()
        && (record.getBody().size() != record.getSize()
            || !record.getLocation().isEmpty()
            || record.getPartCount() > 0);
  }
}
