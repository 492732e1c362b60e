package quarry.meta.ledgerview.billing;

import quarry.meta.protocol.wire.Change;

/** What each kind of change adds to a bill. A new kind does not compile until it is listed here. */
public final class BilledKinds {
  private BilledKinds() {}

  /** Returns how many objects the change's old or new record counts as. Its bytes always count. */
  public static int objectsPerRecord(Change change) {
    return switch (change.getKind()) {
      case OBJECT -> 1;
      case OLD_VERSION ->
          (change.hasAfter() ? change.getAfter() : change.getBefore()).getDeleteMarker() ? 0 : 1;
      case UPLOAD -> 0;
      case BUCKET_CREATED, BUCKET_UPDATED, BUCKET_DELETED, PARTS_FREED -> 0; // They have no record.
      case UNRECOGNIZED -> throw new IllegalArgumentException("a change of an unknown kind");
    };
  }
}
