package quarry.meta.backup;

import java.time.Duration;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Whether a stored place is still in the cluster's log. Voters that go back to old disks keep their
 * history id and reuse indexes, so only a hash or an era can tell.
 */
public enum Branch {
  SAME,
  LOST,
  /** The cursor has nothing that the cluster can still check. */
  UNKNOWN;

  /** Asks the cluster about a cursor of its own history. */
  public static Branch of(Cursor place, Session session) {
    if (place.index() > session.readIndex()) {
      return LOST;
    } else if (place.hash() == 0 && place.era() == 0) {
      return UNKNOWN;
    }
    try {
      // A node checks the era before it looks for the entries.
      return readsOn(session.withObjectModel().changesAfter(place)) || hasEra(place)
          ? SAME
          : UNKNOWN;
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.WRONG_CLUSTER) {
        throw e;
      }
      return LOST;
    }
  }

  /** Returns a cursor to store, which covers all that the session has seen. */
  public static Cursor mark(Session session) {
    Cursor seen = session.cursor();
    if (hasEra(seen)) {
      return seen;
    }
    ChangeStream stream = session.withObjectModel().changesAfter(seen);
    return readsOn(stream) ? stream.cursor() : seen;
  }

  private static boolean hasEra(Cursor place) {
    return place.era() != 0 && place.eraIndex() >= place.index();
  }

  private static boolean readsOn(ChangeStream stream) {
    try {
      stream.nextPage(Duration.ZERO);
      return true;
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
      return false;
    }
  }
}
