package quarry.meta.namespace.state;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteReader;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.MalformedException;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.SessionEvent;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/**
 * Keeps the {@link SessionTable} in the store at the cost of about one row per apply, however many
 * sessions wrote. Events go into numbered journal rows. When those are used up, each session that
 * changed gets its own row and the numbering starts again, so journal rows are never deleted.
 */
final class SessionJournal {
  /** Together these bound the replay at start-up to milliseconds. */
  private static final int MAX_ROWS = 1024;

  private static final int MAX_BYTES = 2 << 20;

  private final Map<Long, PackedSession> sessions = new LinkedHashMap<>();
  private final Set<Long> changed = new LinkedHashSet<>();
  private ByteWriter unsaved = new ByteWriter(0);
  private int rows;
  private long bytes;

  SessionJournal(StoreView view, int journalRows) {
    try (StoreCursor cursor = view.cursor(RowKind.SESSION.first(), RowKind.SESSION.end())) {
      while (cursor.next()) {
        ByteReader key = new ByteReader(cursor.keyBuffer(), cursor.keyLength());
        key.skip(1);
        sessions.put(
            key.fixed64(),
            PackedSession.of(
                StoredSession.decode(new ByteReader(cursor.valueBuffer(), cursor.valueLength()))));
      }
    }
    while (rows < journalRows) {
      replay(view.get(RowKind.SESSION_JOURNAL.key(rows++)));
    }
  }

  SessionTable toTable() {
    SessionTable table = new SessionTable();
    sessions.forEach((id, session) -> table.put(id, session.unpack()));
    return table;
  }

  int rows() {
    return rows;
  }

  void record(long index, long timeMs, List<SessionEvent> events) {
    if (!events.isEmpty()) {
      SessionEvent.writeAll(events, timeMs, unsaved.varint(index).varint(timeMs));
      apply(index, events);
    }
  }

  /** Adds the rows that make everything recorded so far durable. */
  void save(List<Row> batch) {
    if (unsaved.size() == 0) {
      return;
    }
    bytes += unsaved.size();
    if (rows < MAX_ROWS && bytes < MAX_BYTES) {
      batch.add(new Row(RowKind.SESSION_JOURNAL.key(rows++), unsaved.toArray()));
    } else {
      fold(batch);
    }
    unsaved = new ByteWriter(256);
  }

  private void fold(List<Row> batch) {
    for (long id : changed) {
      PackedSession session = sessions.get(id);
      batch.add(
          new Row(RowKind.SESSION.key(id), session == null ? null : session.unpack().encode()));
    }
    changed.clear();
    rows = 0;
    bytes = 0;
  }

  private void replay(byte @Nullable [] row) {
    if (row == null) {
      throw new MalformedException("a row of the session journal is missing");
    }
    bytes += row.length;
    ByteReader in = new ByteReader(row);
    while (in.remaining() > 0) {
      apply(in.varint(), SessionEvent.readAll(in, in.varint()));
    }
  }

  private void apply(long index, List<SessionEvent> events) {
    long previous = 0;
    for (SessionEvent event : events) {
      apply(index, event);
      if (event.session() != previous) {
        previous = event.session();
        changed.add(previous);
      }
    }
  }

  private void apply(long index, SessionEvent event) {
    switch (event) {
      case SessionEvent.Opened(long id) -> sessions.put(id, new PackedSession());
      case SessionEvent.Expired(long id) -> sessions.remove(id, require(id));
      case SessionEvent.Claimed(long id, String owner) -> require(id).claim(owner);
      case SessionEvent.Answered(long id, long sequence, long settledBelow, Outcome outcome) ->
          require(id).add(new LoggedOutcome(sequence, outcome, index), settledBelow);
    }
  }

  private PackedSession require(long id) {
    PackedSession session = sessions.get(id);
    if (session == null) {
      throw new IllegalStateException("the log names session " + id + ", which is not open");
    }
    return session;
  }
}
