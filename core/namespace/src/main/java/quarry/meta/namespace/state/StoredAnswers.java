package quarry.meta.namespace.state;

import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteReader;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RememberedAnswer;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;

/**
 * The rows in which voters keep {@link RememberedAnswer}s. A key begins with its generation, so a
 * whole generation expires as one range, and no delete is logged.
 */
public final class StoredAnswers {
  /** What an earlier attempt asked for, and what it was told. */
  public record Earlier(long generation, long contentHash, LoggedOutcome answer) {}

  private StoredAnswers() {}

  /** Returns the unexpired answer with this id, or null. May wait for the disk. */
  public static @Nullable Earlier find(NamespaceView view, UUID id) {
    AnswerClock clock = AnswerClock.of(view.settings());
    for (long each = clock.generation(); each >= clock.oldestLiveGeneration(); each--) {
      byte[] value = view.rows().get(key(each, id));
      if (value != null) {
        ByteReader in = new ByteReader(value);
        return new Earlier(
            each, in.varint(), new LoggedOutcome(0, Outcome.read(in, 0), in.varint()));
      }
    }
    return null;
  }

  /** Returns where an unexpired row with this id can lie. A new one goes under the first key. */
  public static List<RowKey> keys(Settings settings, UUID id) {
    AnswerClock clock = AnswerClock.of(settings);
    return LongStream.rangeClosed(clock.oldestLiveGeneration(), clock.generation())
        .mapToObj(generation -> new RowKey(key(generation, id)))
        .toList()
        .reversed();
  }

  /** Takes the index of the answer's entry, which the leader did not know when it decided. */
  static Row toRow(RememberedAnswer answer, long index) {
    ByteWriter value = new ByteWriter(64).varint(answer.contentHash());
    answer.outcome().write(value, 0);
    return new Row(key(answer.generation(), answer.id()), value.varint(index).toArray());
  }

  /** Drops the generations that have expired between two versions of the settings. */
  static void dropExpired(Settings before, Settings after, OrderedStore store) {
    long oldest = AnswerClock.of(after).oldestLiveGeneration();
    if (oldest > AnswerClock.of(before).oldestLiveGeneration()) {
      store.discard(RowKind.ANSWER.first(), RowKind.ANSWER.key(oldest));
    }
  }

  private static byte[] key(long generation, UUID id) {
    return new ByteWriter(1 + 3 * Long.BYTES)
        .raw(RowKind.ANSWER.key(generation))
        .fixed64(id.getMostSignificantBits())
        .fixed64(id.getLeastSignificantBits())
        .toArray();
  }
}
