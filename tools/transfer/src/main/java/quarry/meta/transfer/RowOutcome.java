package quarry.meta.transfer;

import java.time.Instant;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.transfer.Present.Writer;

/**
 * What one row makes of the {@link Present} state of its key. Only a row that is provably newer
 * replaces or removes an object, and none undoes what a client has done during a migration.
 */
sealed interface RowOutcome {
  /** The key is to take the row's state, with nothing of the present one. */
  record Replace() implements RowOutcome {}

  /** The object stays, and is to be described so. */
  record Amend(KeyState state) implements RowOutcome {}

  /** The row says nothing new. */
  record Unchanged() implements RowOutcome {}

  /** The row differs, and has an older time. */
  record Superseded() implements RowOutcome {}

  /** The two differ, and nothing shows which is right. */
  record Unsettled(String reason) implements RowOutcome {}

  static RowOutcome of(Row row, Present present) {
    KeyState listed = row.state();
    KeyState held = present.state();
    Age age = Age.ofArrival(listed, held);
    boolean isClients = present.writer() == Writer.CLIENT;
    if (listed.deleted() && held.deleted()) {
      return age == Age.NEWER && !isClients ? new Replace() : new Unchanged();
    } else if (SameObject.isShown(listed, held)) {
      return SameObject.outcome(row, present);
    } else if (isClients && held.deleted()) {
      return afterClientsDelete(row, held.arrivalMs());
    } else if (age == Age.OLDER) {
      return new Superseded();
    } else if (age != Age.NEWER) {
      String other = held.deleted() ? "the key has a delete marker" : "the key has another object";
      return unproven(listed.deleted() ? "the row is a delete marker" : other, age);
    } else if (isClients) {
      return new Unsettled(
          "a client has written the key since the migration began, yet the row seems newer");
    } else if (mayBeLessOfTheSame(listed, held)) {
      return new Unsettled(
          "the row has the record's size, and no etag shows that it is of another object");
    }
    return new Replace();
  }

  /** The delete has the log's time and the row has the store's, so a later row does not win. */
  private static RowOutcome afterClientsDelete(Row row, long deletedMs) {
    long rowMs = row.state().dated() ? row.state().arrivalMs() : row.fileMs();
    return rowMs <= deletedMs
        ? new Superseded()
        : new Unsettled(
            "the key was deleted at %s, and no later write was recorded, yet the row seems newer"
                .formatted(Instant.ofEpochMilli(deletedMs)));
  }

  /** A store and the cluster each date one write, so two times do not prove two objects. */
  private static boolean mayBeLessOfTheSame(KeyState listed, KeyState held) {
    ObjectRecord row = listed.record();
    ObjectRecord record = held.record();
    return row.getSize() == record.getSize()
        && (row.getEtag().isEmpty() || record.getEtag().isEmpty())
        && !listed.hasData()
        && (held.hasData()
            || held.hasHeaders()
            || !record.getEtag().isEmpty()
            || !record.getAttributes().isEmpty());
  }

  static RowOutcome unproven(String difference, Age age) {
    return new Unsettled(
        difference
            + switch (age) {
              case SAME -> ", and both have the same time";
              case SAME_MINUTE -> ", and a time without seconds does not show which is newer";
              case FUTURE -> ", and a time in the future does not show which is newer";
              default -> ", and no time shows which is newer";
            });
  }
}
