package quarry.meta.namespace.codec;

import java.util.ArrayList;
import java.util.List;

/** A change to the replicated table that makes retries take effect once. */
public sealed interface SessionEvent {
  int OPENED = 0;
  int EXPIRED = 1;
  int ANSWERED = 2;
  int CLAIMED = 3;

  long session();

  record Opened(long session) implements SessionEvent {}

  record Expired(long session) implements SessionEvent {}

  /** From now on only this credential may use the session. Needs format level 2. */
  record Claimed(long session, String owner) implements SessionEvent {}

  /** A write was decided, and the answers to those below {@code settledBelow} can be dropped. */
  record Answered(long session, long sequence, long settledBelow, Outcome outcome)
      implements SessionEvent {}

  static void writeAll(List<SessionEvent> events, long timeMs, ByteWriter out) {
    out.varint(events.size());
    for (SessionEvent event : events) {
      out.varint(event.session());
      switch (event) {
        case Opened _ -> out.u8(OPENED);
        case Expired _ -> out.u8(EXPIRED);
        case Claimed(_, String owner) -> out.u8(CLAIMED).text(owner);
        case Answered(_, long sequence, long settledBelow, Outcome outcome) ->
            outcome.write(
                out.u8(ANSWERED).varint(sequence).varint(sequence - settledBelow), timeMs);
      }
    }
  }

  static List<SessionEvent> readAll(ByteReader in, long timeMs) {
    int count = in.count();
    List<SessionEvent> events = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      events.add(read(in, timeMs));
    }
    return events;
  }

  private static SessionEvent read(ByteReader in, long timeMs) {
    long session = in.varint();
    return switch (in.u8()) {
      case OPENED -> new Opened(session);
      case EXPIRED -> new Expired(session);
      case CLAIMED -> new Claimed(session, in.text());
      case ANSWERED -> {
        long sequence = in.varint();
        yield new Answered(session, sequence, sequence - in.varint(), Outcome.read(in, timeMs));
      }
      default -> throw new MalformedException("unknown session event");
    };
  }
}
