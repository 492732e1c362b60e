package quarry.meta.namespace.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteReader;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Outcome;

/** The answers that one client may still ask for again. Not thread-safe. */
public final class StoredSession {
  /** In the stored form, stands before the owner's name. No write has this sequence. */
  private static final long OWNER_MARK = 0;

  /** Ascending by sequence. Those before {@code head} are settled, and await removal in bulk. */
  private final List<LoggedOutcome> answers = new ArrayList<>(0);

  private int head;
  private long settledBelow;

  private String owner = "";

  /** The only credential that may use it, or empty if the log names none. */
  public String owner() {
    return owner;
  }

  /** Returns the index of its latest write, which no write has settled; 0 if there was none. */
  public long lastIndex() {
    return live().stream().mapToLong(LoggedOutcome::index).max().orElse(0);
  }

  public long settledBelow() {
    return settledBelow;
  }

  public int size() {
    return answers.size() - head;
  }

  public @Nullable LoggedOutcome find(long sequence) {
    int position = ceiling(sequence);
    boolean found = position < answers.size() && answers.get(position).sequence() == sequence;
    return found ? answers.get(position) : null;
  }

  /** Returns how many answers would be left after settling those below {@code sequence}. */
  public int sizeFrom(long sequence) {
    return answers.size() - ceiling(sequence);
  }

  void add(LoggedOutcome answer, long newSettledBelow) {
    answers.add(ceiling(answer.sequence()), answer);
    settledBelow = Math.max(settledBelow, newSettledBelow);
    while (head < answers.size() && answers.get(head).sequence() < settledBelow) {
      head++;
    }
    if (head > size()) {
      answers.subList(0, head).clear();
      head = 0;
    }
  }

  void claim(String credential) {
    owner = credential;
  }

  /** Takes unsettled answers, ascending by sequence. */
  static StoredSession of(String owner, long settledBelow, List<LoggedOutcome> answers) {
    StoredSession session = new StoredSession();
    session.answers.addAll(answers);
    session.settledBelow = settledBelow;
    session.owner = owner;
    return session;
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter(16 + 24 * size()).varint(settledBelow);
    if (!owner.isEmpty()) {
      out.varint(OWNER_MARK).text(owner);
    }
    for (LoggedOutcome answer : live()) {
      answer.outcome().write(out.varint(answer.sequence()).varint(answer.index()), 0);
    }
    return out.toArray();
  }

  static StoredSession decode(ByteReader in) {
    StoredSession session = new StoredSession();
    session.settledBelow = in.varint();
    while (in.remaining() > 0) {
      long sequence = in.varint();
      if (sequence == OWNER_MARK) {
        session.owner = in.text();
      } else {
        long index = in.varint();
        session.answers.add(new LoggedOutcome(sequence, Outcome.read(in, 0), index));
      }
    }
    return session;
  }

  List<LoggedOutcome> live() {
    return answers.subList(head, answers.size());
  }

  /** Returns the position of the first live answer at or above a sequence. */
  private int ceiling(long sequence) {
    int high = answers.size();
    // Nearly every write is newer than all before it.
    int low = high > head && answers.get(high - 1).sequence() < sequence ? high : head;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (answers.get(middle).sequence() < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
