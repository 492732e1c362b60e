package quarry.meta.namespace.state;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Every open session, as a leader keeps it. Not thread-safe. */
public final class SessionTable {
  private final Map<Long, StoredSession> sessions = new LinkedHashMap<>();
  private long answers;

  /** The session that was last found. One write asks for its session several times. */
  private @Nullable StoredSession last;

  private long lastId;

  public @Nullable StoredSession get(long id) {
    if (last == null || lastId != id) {
      last = sessions.get(id);
      lastId = id;
    }
    return last;
  }

  public Set<Long> ids() {
    return Collections.unmodifiableSet(sessions.keySet());
  }

  /** Returns how many answers all sessions hold together. */
  public long answers() {
    return answers;
  }

  public void open(long id) {
    put(id, new StoredSession());
  }

  public void expire(long id) {
    answers -= require(id).size();
    sessions.remove(id);
    last = null;
  }

  public void claim(long id, String owner) {
    require(id).claim(owner);
  }

  public void add(long id, LoggedOutcome answer, long settledBelow) {
    StoredSession session = require(id);
    answers -= session.size();
    session.add(answer, settledBelow);
    answers += session.size();
  }

  void put(long id, StoredSession session) {
    sessions.put(id, session);
    last = null;
    answers += session.size();
  }

  private StoredSession require(long id) {
    StoredSession session = get(id);
    if (session == null) {
      throw new IllegalStateException("the log names session " + id + ", which is not open");
    }
    return session;
  }
}
