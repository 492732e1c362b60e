package quarry.meta.transfer;

import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * A key on which an inventory and the cluster disagree. A write since the inventory may explain it.
 *
 * @param listed the inventory's object, if it has one
 * @param isRecorded whether the cluster has a record
 * @param isRecent whether that record is from after the inventory began
 */
record Mismatch(@Nullable Row listed, boolean isRecorded, boolean isRecent, String cause) {
  /** The store and the cluster each date a write by their own clock. */
  private static final long CLOCK_MARGIN_MS = 60_000;

  /** Returns null if the two agree. */
  static @Nullable Mismatch of(@Nullable Row listed, @Nullable ObjectRecord recorded, long asOfMs) {
    if (recorded == null) {
      return listed == null ? null : new Mismatch(listed, false, false, "is only in the inventory");
    }
    String cause = listed == null ? "is not in the inventory" : difference(listed, recorded);
    return cause == null
        ? null
        : new Mismatch(listed, true, recorded.getModifiedMs() >= asOfMs, cause);
  }

  /** Whether the inventory lists this record, which the key has held since the inventory began. */
  boolean isExplainedBy(ObjectRecord held) {
    return listed != null && difference(listed, held) == null;
  }

  /** Compares the fields that the inventory gives. An export gives them all. */
  private static @Nullable String difference(Row row, ObjectRecord recorded) {
    ObjectRecord listed = row.state().record();
    boolean isWhole = row.export() != null;
    if (listed.getSize() != recorded.getSize()) {
      return "has another size in the inventory";
    } else if (differs(listed.getEtag(), recorded.getEtag())) {
      return "has another etag in the inventory";
    } else if (differs(listed.getStorageClass(), StorageClasses.of(recorded))) {
      return "has another storage class in the inventory";
    } else if ((isWhole || !listed.getContentType().isEmpty())
        && !listed.getContentType().equals(recorded.getContentType())) {
      return "has another content type in the inventory";
    } else if (!recorded.getUserMetadataList().containsAll(listed.getUserMetadataList())
        || (isWhole && recorded.getUserMetadataCount() != listed.getUserMetadataCount())) {
      return "has other user metadata in the inventory";
    } else if (listed.getPartListCount() > 0
        && listed.getPartListCount() != recorded.getPartCount()) {
      return "has another number of parts in the inventory";
    } else if (recorded.getPartListCount() > 0
        && !recorded.getPartListList().equals(listed.getPartListList())) {
      return "has other parts in the inventory";
    } else if ((isWhole || !listed.getAttributes().isEmpty())
        && !listed.getAttributes().equals(recorded.getAttributes())) {
      return "has other attributes in the inventory";
    } else if (listed.getModifiedMs() > recorded.getModifiedMs() + CLOCK_MARGIN_MS) {
      return "is newer in the inventory";
    }
    return null;
  }

  private static boolean differs(String listed, String recorded) {
    return !listed.isEmpty() && !listed.equals(recorded);
  }
}
