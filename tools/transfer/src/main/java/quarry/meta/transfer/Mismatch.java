package quarry.meta.transfer;

import static quarry.meta.transfer.Mismatch.Verdict.CHANGED;
import static quarry.meta.transfer.Mismatch.Verdict.DIFFERENT;
import static quarry.meta.transfer.Mismatch.Verdict.UNDECIDED;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * A key on which an inventory and the cluster disagree. A write since the inventory may explain it.
 *
 * @param listed the inventory's object, if it has one
 * @param stored what the cluster has, if its body is not the inventory's
 * @param verdicts what it comes to if the log shows no such write
 */
record Mismatch(@Nullable Row listed, @Nullable OtherBody stored, String cause, Verdicts verdicts) {
  /** The store and the cluster each date a write by their own clock. */
  private static final long CLOCK_MARGIN_MS = Age.CLOCK_MARGIN.toMillis();

  enum Verdict {
    CHANGED,
    DIFFERENT,
    UNDECIDED
  }

  /** If the log goes back to the inventory, and if only the record can tell. */
  record Verdicts(Verdict byWholeLog, Verdict byRecord) {
    /** Removing a version uncovers an older record, and leaves no time in it. */
    Verdict byShortLog(boolean keepsVersions) {
      return keepsVersions && byRecord == DIFFERENT ? UNDECIDED : byRecord;
    }
  }

  /** A stored object whose body is not the row's, and whether it is from after the inventory. */
  record OtherBody(long size, String etag, boolean isLater) {}

  /** Returns null if the two agree. */
  static @Nullable Mismatch of(@Nullable Row listed, @Nullable ObjectRecord recorded, long asOfMs) {
    if (listed == null) {
      return recorded == null
          ? null
          : new Mismatch(null, null, "is not in the inventory", ofUnlisted(recorded, asOfMs));
    }
    String cause = recorded == null ? "is only in the inventory" : difference(listed, recorded);
    if (cause == null) {
      return null;
    }
    // A delete leaves no time, and a change to the same bytes need not.
    boolean mayBeLater =
        recorded == null || arrivalMs(recorded) >= asOfMs || otherObject(listed, recorded) == null;
    OtherBody stored =
        recorded != null && hasOtherBody(listed, recorded)
            ? new OtherBody(recorded.getSize(), recorded.getEtag(), arrivalMs(recorded) >= asOfMs)
            : null;
    return new Mismatch(
        listed, stored, cause, new Verdicts(DIFFERENT, mayBeLater ? UNDECIDED : DIFFERENT));
  }

  private static Verdicts ofUnlisted(ObjectRecord recorded, long asOfMs) {
    long arrivalMs = arrivalMs(recorded);
    if (arrivalMs < asOfMs) {
      return new Verdicts(DIFFERENT, DIFFERENT);
    } else if (!isFromAfter(recorded, asOfMs)) {
      return new Verdicts(DIFFERENT, UNDECIDED); // Only the log can tell a rename from an import.
    }
    // If the store's clock is ahead, the log has the write before the inventory's time.
    return new Verdicts(
        arrivalMs < asOfMs + CLOCK_MARGIN_MS ? UNDECIDED : DIFFERENT,
        Age.isInFuture(Instant.ofEpochMilli(arrivalMs)) ? UNDECIDED : CHANGED);
  }

  /** An import's own time, which it gives to a row that has none, does not count. */
  static boolean isFromAfter(ObjectRecord record, long asOfMs) {
    return arrivalMs(record) >= asOfMs && record.getPlacedMs() != KeyState.PLACED_EARLIER;
  }

  /** When its key took it, as far as the record shows. */
  private static long arrivalMs(ObjectRecord record) {
    return Math.max(record.getModifiedMs(), record.getPlacedMs());
  }

  /** What a record shows that the key has held since the inventory began. */
  Verdict judgeBy(ObjectRecord held) {
    if (listed == null) {
      return DIFFERENT;
    }
    // The change stream leaves out bodies.
    ObjectRecord row = listed.state().record();
    ObjectRecord whole = row.hasBody() ? held.toBuilder().setBody(row.getBody()).build() : held;
    if (difference(listed, whole) != null) {
      return DIFFERENT;
    } else if (stored == null
        || stored.size != held.getSize()
        || !stored.etag.equals(held.getEtag())) {
      return CHANGED;
    }
    // Nothing shows that the stored body is not that record's.
    return stored.isLater ? UNDECIDED : DIFFERENT;
  }

  private static boolean hasOtherBody(Row row, ObjectRecord recorded) {
    return (row.export() != null || row.state().record().hasBody())
        && !row.state().hasBodyOf(row.state().with(recorded));
  }

  /** Compares the fields that the inventory gives. An export gives them all. */
  private static @Nullable String difference(Row row, ObjectRecord recorded) {
    ObjectRecord listed = row.state().record();
    boolean isWhole = row.export() != null;
    String other = otherObject(row, recorded);
    if (other != null) {
      return other;
    } else if (differs(listed.getStorageClass(), StorageClasses.of(recorded))) {
      return "has another storage class in the inventory";
    } else if ((isWhole || !listed.getContentType().isEmpty())
        && !listed.getContentType().equals(recorded.getContentType())) {
      return "has another content type in the inventory";
    } else if (!recorded.getUserMetadataList().containsAll(listed.getUserMetadataList())
        || (isWhole && recorded.getUserMetadataCount() != listed.getUserMetadataCount())) {
      return "has other user metadata in the inventory";
    } else if ((isWhole || listed.getPartListCount() > 0)
        && listed.getPartListCount() != recorded.getPartCount()) {
      return "has another number of parts in the inventory";
    } else if (recorded.getPartListCount() > 0
        && !recorded.getPartListList().equals(listed.getPartListList())) {
      return "has other parts in the inventory";
    } else if ((isWhole || !listed.getLocation().isEmpty())
        && !listed.getLocation().equals(recorded.getLocation())) {
      return "has another location in the inventory";
    } else if ((isWhole || !listed.getAttributes().isEmpty())
        && !listed.getAttributes().equals(recorded.getAttributes())) {
      return "has other attributes in the inventory";
    } else if (hasOtherBody(row, recorded)) {
      return "has another body in the inventory";
    }
    return null;
  }

  /** Compares the fields that only a new object changes. */
  private static @Nullable String otherObject(Row row, ObjectRecord recorded) {
    ObjectRecord listed = row.state().record();
    long newerMs = row.state().dated() ? listed.getModifiedMs() - recorded.getModifiedMs() : 0;
    if (listed.getSize() != recorded.getSize()) {
      return "has another size in the inventory";
    } else if (differs(listed.getEtag(), recorded.getEtag())) {
      return "has another etag in the inventory";
    } else if (Math.abs(newerMs) > CLOCK_MARGIN_MS) {
      return newerMs > 0 ? "is newer in the inventory" : "is older in the inventory";
    }
    return null;
  }

  private static boolean differs(String listed, String recorded) {
    return !listed.isEmpty() && !listed.equals(recorded);
  }
}
