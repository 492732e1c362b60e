package quarry.meta.transfer;

import quarry.meta.protocol.wire.ObjectRecord;

/**
 * What becomes of a row whose key is already taken, in the cluster or by an earlier row. Only a row
 * that is provably newer replaces or removes an object, and no row moves one.
 */
sealed interface RowOutcome {
  String OTHER_ATTRIBUTES = "the row gives the same object other attributes";

  /** The key is to take this state. */
  record Store(KeyState state) implements RowOutcome {}

  /** The row says nothing new. */
  record Unchanged() implements RowOutcome {}

  /** The row is provably older. */
  record Superseded() implements RowOutcome {}

  /** The two differ, and nothing shows which is right. */
  record Unsettled(String reason) implements RowOutcome {}

  /** A row's time beside another's. */
  enum Age {
    OLDER,
    SAME,
    NEWER,
    /** They differ, but only by seconds that one of them may have lost. */
    SAME_MINUTE,
    UNKNOWN;

    /** S3 cuts times to whole seconds, so such a time stands for the whole of its second. */
    static Age of(KeyState row, KeyState other) {
      if (!row.dated() || !other.dated()) {
        return UNKNOWN;
      }
      long rowMs = row.record().getModifiedMs();
      long otherMs = other.record().getModifiedMs();
      if (rowMs <= latest(otherMs) && otherMs <= latest(rowMs)) {
        return SAME;
      } else if ((rowMs < otherMs ? row : other).toTheMinute()
          && Math.abs(rowMs - otherMs) < KeyState.MINUTE_MS) {
        return SAME_MINUTE;
      }
      return rowMs < otherMs ? OLDER : NEWER;
    }

    private static long latest(long millis) {
      return millis % 1000 == 0 ? millis + 999 : millis;
    }
  }

  static RowOutcome of(KeyState row, KeyState present) {
    Age age = Age.of(row.onArrival(), present.onArrival());
    if (row.deleted() && present.deleted()) {
      return age == Age.NEWER ? new Store(row) : new Unchanged();
    } else if (isOfSameObject(row, present)) {
      // A later inventory lists a renamed object with the time that it kept, and is not older.
      Age byOwnTime = Age.of(row, present);
      return ofSameObject(row, present, byOwnTime == Age.NEWER ? age : byOwnTime);
    }
    String difference =
        row.deleted()
            ? "the row is a delete marker"
            : present.deleted() ? "the key has a delete marker" : "the key has another object";
    return switch (age) {
      case NEWER -> new Store(row);
      case OLDER -> new Superseded();
      case SAME, SAME_MINUTE, UNKNOWN -> unproven(difference, age);
    };
  }

  /** Without an etag, only the time can tell another object of the same size from this one. */
  static boolean isOfSameObject(KeyState row, KeyState present) {
    Age age = Age.of(row, present);
    ObjectRecord record = row.record();
    return !row.deleted()
        && !present.deleted()
        && record.getSize() == present.record().getSize()
        && (record.getEtag().isEmpty()
            ? age == Age.SAME || age == Age.UNKNOWN
            : record.getEtag().equals(present.record().getEtag()));
  }

  private static RowOutcome ofSameObject(KeyState row, KeyState present, Age age) {
    ObjectRecord before = present.record();
    ObjectRecord after = merged(row.record(), before, age);
    boolean hasOtherParts = hasOtherParts(row.record(), before);
    if (after.equals(before) && !hasOtherParts) {
      return new Unchanged();
    } else if (age == Age.OLDER) {
      return new Superseded();
    } else if (age == Age.SAME_MINUTE) {
      return unproven("the row describes the same object otherwise", age);
    } else if (hasOtherParts || !after.getLocation().equals(before.getLocation())) {
      // A move keeps the size, the etag and often the time, so none of them dates a location. The
      // class goes with the location, and is left alone too.
      return new Unsettled("the row gives the same object another location");
    } else if (age == Age.UNKNOWN && !row.record().getEtag().equals(before.getEtag())) {
      return new Unsettled("neither an etag nor a time shows that the row is of the same object");
    } else if (!after.getAttributes().equals(before.getAttributes())
        && (age != Age.NEWER || !before.getAttributes().isEmpty())) {
      // A patch keeps the time, so even a newer row may be from before it.
      return new Unsettled(OTHER_ATTRIBUTES);
    } else if (age != Age.NEWER && !after.equals(withClass(before, after.getStorageClass()))) {
      return unproven("the row has other metadata, another content type or another body", age);
    }
    KeyState timed = age == Age.NEWER ? row : present;
    return new Store(new KeyState(after, timed.dated(), false, timed.toTheMinute()));
  }

  /** A stored record has only the count of its parts. */
  static boolean hasOtherParts(ObjectRecord row, ObjectRecord present) {
    return row.getPartListCount() > 0
        && row.getPartListCount() != present.getPartCount()
        && !row.getPartListList().equals(present.getPartListList());
  }

  /** An inventory has no locations, metadata or bodies, and must not wipe them. */
  private static ObjectRecord merged(ObjectRecord row, ObjectRecord present, Age age) {
    ObjectRecord.Builder merged = present.toBuilder();
    if (row.getUserMetadataCount() > 0) {
      merged.clearUserMetadata(); // Merging takes each field that the row has, but appends lists.
    }
    return merged
        .mergeFrom(row.getPartListCount() == 0 ? row : row.toBuilder().clearPartList().build())
        .setPlacedMs(age == Age.NEWER ? row.getPlacedMs() : present.getPlacedMs())
        .setModifiedMs(age == Age.NEWER ? row.getModifiedMs() : present.getModifiedMs())
        .build();
  }

  private static ObjectRecord withClass(ObjectRecord record, String storageClass) {
    return record.toBuilder().setStorageClass(storageClass).build();
  }

  private static RowOutcome unproven(String difference, Age age) {
    return new Unsettled(
        difference
            + switch (age) {
              case SAME -> ", and both have the same time";
              case SAME_MINUTE -> ", and a time without seconds does not show which is newer";
              default -> ", and no time shows which is newer";
            });
  }
}
