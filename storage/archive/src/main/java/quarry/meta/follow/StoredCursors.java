package quarry.meta.follow;

import java.time.Duration;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.wire.ErrorCode;

/** Asks a cluster about a stored cursor. The node's {@code Lineage} is the judge. */
public final class StoredCursors {
  private StoredCursors() {}

  /**
   * Whether the cursor is proved to be of a branch that the voters lost by going back to old disks.
   * A cursor with no era passes once its entry has left every log.
   */
  public static boolean isLost(Cursor cursor, Session session) {
    if (cursor.index() > session.readIndex()) {
      return true;
    } else if (cursor.hash() == 0 && cursor.era() == 0) {
      return false;
    }
    try {
      // A node checks the era before it looks for the entries.
      session
          .withObjectModel()
          .changesAfter(cursor)
          .knowing(ChangeKinds.OF_FOURTH_LEVEL)
          .nextPage(Duration.ZERO);
      return false;
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.WRONG_CLUSTER && e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
      return e.code() == ErrorCode.WRONG_CLUSTER;
    }
  }
}
