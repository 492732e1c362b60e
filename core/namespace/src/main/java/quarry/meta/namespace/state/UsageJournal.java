package quarry.meta.namespace.state;

import static com.google.protobuf.CodedInputStream.decodeZigZag64;
import static com.google.protobuf.CodedOutputStream.encodeZigZag64;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.codec.ByteReader;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/**
 * The changes to buckets' totals that their rows lack. The leader logs a bucket's row only now and
 * then, since a row for each write would cost every replica. Instead each replica notes what the
 * effects add, in about one row for each apply, without reading anything. A bucket's totals are its
 * row, and the notes since that was logged. See journal/bucket-totals.md.
 *
 * <p>A note is a bucket's name, and then 0 if its row was logged, or else the change in objects,
 * counted from 1, and the change in bytes. Both are zigzag varints.
 */
public final class UsageJournal {
  /** Holds the number of a payload whose notes, and all earlier ones, are in the buckets' rows. */
  public static final RowKey HORIZON = new RowKey(RowKind.USAGE_JOURNAL.first());

  private static final int ROW_BYTES = 2048;

  /**
   * A row's number is its step's last payload, and then this many bits for its place in the step.
   */
  private static final int PLACE_BITS = 16;

  /** The numbers of the stored rows. */
  private final Deque<Long> rows = new ArrayDeque<>();

  private final ByteWriter notes = new ByteWriter(2 * ROW_BYTES);

  /** Nothing is noted until some bucket has totals, which none has below format level 3. */
  private boolean isOn;

  // The note that neighbouring effects of one bucket add up to.
  private byte[] openKey = {};
  private int openEnd;
  private long objects;
  private long bytes;

  UsageJournal(StoreView view) {
    try (StoreCursor usage =
        view.cursor(RowKind.BUCKET_USAGE.first(), RowKind.BUCKET_USAGE.end())) {
      isOn = usage.next();
    }
    try (StoreCursor row = rowsAfter(horizon(view), view)) {
      while (row.next()) {
        rows.add(ByteBuffer.wrap(row.keyBuffer()).getLong(1));
      }
    }
  }

  public static byte[] encodeHorizon(long payload) {
    return new ByteWriter(Long.BYTES).varint(payload).toArray();
  }

  public static long horizon(StoreView view) {
    byte[] value = view.get(HORIZON.bytes());
    return value == null ? 0 : new ByteReader(value).varint();
  }

  /**
   * Takes what each bucket's row lacked after a payload, no earlier than the horizon, up to the
   * view.
   *
   * @return how many notes it read
   */
  public static long replay(StoreView view, long afterPayload, Map<ByteString, Amount> unlogged) {
    return replay(view, afterPayload, _ -> true, unlogged);
  }

  /** The same, but only a bucket that is wanted gets a place in the map. */
  public static long replay(
      StoreView view,
      long afterPayload,
      Predicate<ByteString> isWanted,
      Map<ByteString, Amount> unlogged) {
    long count = 0;
    try (StoreCursor row = rowsAfter(afterPayload, view)) {
      while (row.next()) {
        for (ByteReader in = new ByteReader(row.valueBuffer(), row.valueLength());
            in.remaining() > 0;
            count++) {
          int length = in.count();
          ByteString bucket = ByteString.copyFrom(row.valueBuffer(), in.skip(length), length);
          long head = in.varint();
          if (head == 0) {
            unlogged.remove(bucket);
          } else {
            long bytes = decodeZigZag64(in.varint());
            Amount amount =
                unlogged.computeIfAbsent(bucket, name -> isWanted.test(name) ? new Amount() : null);
            if (amount != null) {
              amount.add(decodeZigZag64(head - 1), bytes);
            }
          }
        }
      }
    }
    return count;
  }

  /** Adds to the batch the rows for the effects of one step, which ends with this payload. */
  void addRows(List<Effect> effects, long payload, List<Row> batch) {
    long horizon = -1;
    for (int i = 0; i < effects.size(); i++) {
      Effect effect = effects.get(i);
      RowKind kind = effect.key().kind();
      if (isOn && kind.codec() instanceof RowCodec.Counted codec) {
        note(effect, codec);
      } else if (kind == RowKind.BUCKET_USAGE) {
        isOn = true;
        closeNote();
        byte[] key = effect.key().bytes();
        notes.varint(key.length - 1L).raw(key, 1, key.length - 1).u8(0);
      } else if (kind == RowKind.USAGE_JOURNAL && effect.key().equals(HORIZON)) {
        horizon = new ByteReader(requireNonNull(effect.after())).varint();
      }
      if (notes.size() >= ROW_BYTES) {
        closeRow(payload, batch);
      }
    }
    closeNote();
    closeRow(payload, batch);
    while (!rows.isEmpty() && rows.getFirst() >>> PLACE_BITS <= horizon) {
      batch.add(new Row(RowKind.USAGE_JOURNAL.key(rows.removeFirst()), null, Row.Prior.PRESENT));
    }
  }

  private void note(Effect effect, RowCodec.Counted codec) {
    byte[] key = effect.key().bytes();
    long moreBytes = codec.bytesGained(effect);
    long sum = bytes + moreBytes;
    boolean overflows = ((bytes ^ sum) & (moreBytes ^ sum)) < 0;
    int end = Keys.nameOffset(key, key.length) - 1;
    if (overflows || end != openEnd || !Arrays.equals(key, 1, end, openKey, 1, end)) {
      closeNote();
      openKey = key;
      openEnd = end;
    }
    objects += codec.objectsGained(effect);
    bytes += moreBytes;
  }

  private void closeNote() {
    if (objects != 0 || bytes != 0) {
      notes
          .varint(openEnd - 1L)
          .raw(openKey, 1, openEnd - 1)
          .varint(encodeZigZag64(objects) + 1)
          .varint(encodeZigZag64(bytes));
      objects = 0;
      bytes = 0;
    }
  }

  private void closeRow(long payload, List<Row> batch) {
    if (notes.size() > 0) {
      rows.add(Math.max(payload << PLACE_BITS, rows.isEmpty() ? 0 : rows.getLast() + 1));
      batch.add(
          new Row(RowKind.USAGE_JOURNAL.key(rows.getLast()), notes.toArray(), Row.Prior.ABSENT));
      notes.clear();
    }
  }

  private static StoreCursor rowsAfter(long payload, StoreView view) {
    return view.cursor(
        RowKind.USAGE_JOURNAL.key((payload + 1) << PLACE_BITS), RowKind.USAGE_JOURNAL.end());
  }
}
