package quarry.meta.namespace.state;

import static com.google.protobuf.CodedInputStream.decodeZigZag64;
import static com.google.protobuf.CodedOutputStream.encodeZigZag64;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import quarry.meta.namespace.codec.ByteReader;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * A session as every replica keeps it, in about a tenth of the heap of a {@link StoredSession}.
 * Only a leader looks answers up, so here they stand in the log's order, each as its differences
 * from the one before. Not thread-safe.
 */
final class PackedSession {
  /** So many settled answers may stay, besides as many as are unsettled. */
  private static final int SPARE_ANSWERS = 16;

  private static final LoggedOutcome ZERO = new LoggedOutcome(0, Outcome.refused(ErrorCode.OK), 0);

  private ByteWriter packed = new ByteWriter(0);
  private LoggedOutcome last = ZERO;
  private int count;
  private long settledBelow;

  /** No answer in {@link #packed} has a lower sequence. */
  private long lowest = Long.MAX_VALUE;

  private String owner = "";

  static PackedSession of(StoredSession stored) {
    PackedSession session = new PackedSession();
    session.owner = stored.owner();
    session.settledBelow = stored.settledBelow();
    stored.live().forEach(session::append);
    return session;
  }

  void claim(String credential) {
    owner = credential;
  }

  void add(LoggedOutcome answer, long newSettledBelow) {
    settledBelow = Math.max(settledBelow, newSettledBelow);
    // Sequences are distinct, so the difference bounds how many are settled.
    if (settledBelow - lowest > count / 2 + SPARE_ANSWERS) {
      ByteWriter old = packed;
      packed = new ByteWriter(0);
      last = ZERO;
      count = 0;
      lowest = Long.MAX_VALUE;
      forEachUnsettled(old, this::append);
    }
    if (answer.sequence() >= settledBelow) {
      append(answer);
    }
  }

  int bytes() {
    return packed.size();
  }

  StoredSession unpack() {
    List<LoggedOutcome> answers = new ArrayList<>(count);
    forEachUnsettled(packed, answers::add);
    answers.sort(Comparator.comparingLong(LoggedOutcome::sequence));
    return StoredSession.of(owner, settledBelow, answers);
  }

  private void append(LoggedOutcome answer) {
    Outcome outcome = answer.outcome();
    packed
        .varint(encodeZigZag64(answer.sequence() - last.sequence()))
        .varint(outcome.error().getNumber())
        .varint(encodeZigZag64(outcome.number() - last.outcome().number()))
        .varint(encodeZigZag64(outcome.modifiedMs() - last.outcome().modifiedMs()))
        .varint(encodeZigZag64(answer.index() - last.index()));
    last = answer;
    lowest = Math.min(lowest, answer.sequence());
    count++;
  }

  private void forEachUnsettled(ByteWriter answers, Consumer<LoggedOutcome> action) {
    LoggedOutcome answer = ZERO;
    for (ByteReader in = new ByteReader(answers.array(), answers.size()); in.remaining() > 0; ) {
      long sequence = answer.sequence() + decodeZigZag64(in.varint());
      Outcome outcome =
          new Outcome(
              ErrorCode.forNumber((int) in.varint()),
              answer.outcome().number() + decodeZigZag64(in.varint()),
              answer.outcome().modifiedMs() + decodeZigZag64(in.varint()));
      answer = new LoggedOutcome(sequence, outcome, answer.index() + decodeZigZag64(in.varint()));
      if (sequence >= settledBelow) {
        action.accept(answer);
      }
    }
  }
}
