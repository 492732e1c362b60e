package quarry.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.TombstoneRows;
import quarry.meta.namespace.state.Settings;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.SettingChange;

/**
 * Turns log payloads into one page of the change stream, straight in wire form, since every reader
 * of the stream costs a node this work for every write. For one thread.
 */
public final class Changes {
  /** The entry has a change that would mislead this reader. Nothing of it was added. */
  public static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Reply reply;

    private Refusal(Reply reply) {
      super(reply.getMessage(), null, false, false);
      this.reply = reply;
    }

    public Reply reply() {
      return reply;
    }
  }

  /** Can end a reader's stream at an entry. */
  public interface Guard {
    Guard NONE = (_, _) -> null;

    /** Returns null if the reader may get the entry. */
    @Nullable Reply refusalOf(long index, Payload payload);
  }

  private static final int HASH_TAG =
      ChangeEntry.HASH_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64;

  private static final int LARGE_ENTRY_BYTES = 1 << 20;

  private final ByteWriter out;

  private final ChangeFilter filter;
  private final boolean fullEntries;
  private final Guard guard;

  public Changes(int expectedBytes, ChangeFilter filter, boolean fullEntries) {
    this(expectedBytes, filter, fullEntries, Guard.NONE);
  }

  public Changes(int expectedBytes, ChangeFilter filter, boolean fullEntries, Guard guard) {
    this.guard = guard;
    // The count, the digest and the settings are about every bucket.
    this.fullEntries = fullEntries && filter.passesEverything();
    this.filter = filter;
    out = new ByteWriter(expectedBytes);
  }

  /**
   * Adds an entry to the page. A filtered reader learns nothing of entries that are not about it.
   */
  public void add(long index, long hash, ByteString encoded) {
    Payload payload =
        Payload.decode(
            encoded,
            (key, _, _) -> filter.passes(key) || (fullEntries && OtherRows.include(key.bytes())));
    if (Payload.plainBytes(encoded) > LARGE_ENTRY_BYTES && hasChanges(payload)) {
      out.expect(Math.toIntExact(payload.weight()) + movedKeyBytes(payload));
    }
    add(index, hash, payload);
  }

  /** The same, for an entry that is already decoded. */
  public void add(long index, long hash, Payload payload) {
    Reply refusal = guard.refusalOf(index, payload);
    if (refusal != null) {
      throw new Refusal(refusal);
    }
    if (!filter.knowsObjectModel()) {
      refuseShares(payload);
    }
    refuseUnknownKinds(payload);
    boolean changes = hasChanges(payload);
    if (changes || filter.passesEverything() || hasAbsentDeletes(payload)) {
      int start =
          out.beginMessage(
              changes ? ChangePage.ENTRIES_FIELD_NUMBER : ChangePage.TIME_ENTRIES_FIELD_NUMBER);
      writeEntry(index, payload);
      if (fullEntries) {
        out.raw(restOfFullEntry(payload).toByteString());
      } else if (filter.passesEverything() && !payload.extension().settings().isEmpty()) {
        out.raw(withSettings(payload, ClockDoubt.SETTING::equals).build().toByteString());
      }
      out.u8(HASH_TAG).fixed64(Long.reverseBytes(hash)); // Protobuf is little-endian.
      out.endMessage(start);
    }
  }

  /** Whether an entry has more than so many bytes for this reader. It keeps none of the records. */
  public boolean isLargerThan(long bytes, ByteString encoded) {
    if (Payload.plainBytes(encoded) <= bytes) {
      return false;
    } else if (filter.passesEverything()) {
      return true;
    }
    LongAdder visible = new LongAdder();
    Payload.decode(
        encoded,
        (key, _, length) -> {
          visible.add(filter.passes(key) ? length : 0);
          return false;
        });
    return visible.sum() > bytes;
  }

  public int bytes() {
    return out.size();
  }

  /** Returns a {@link ChangePage} of the entries alone. Nothing may be added afterwards. */
  public ByteString finish() {
    return out.finish();
  }

  private void refuseUnknownKinds(Payload payload) {
    for (Effect effect : payload.effects()) {
      if (effect.key().kind().codec() instanceof RowCodec.Streamed codec
          && !filter.knows(codec.kindOf(effect))
          && filter.passes(effect.key())) {
        throw new Refusal(ChangeKinds.refusalOf(codec.kindOf(effect)));
      }
    }
  }

  private void refuseShares(Payload payload) {
    for (PayloadExtension.Share share : payload.extension().shares()) {
      RowKey key = payload.effects().get(share.effect()).key();
      if (filter.passes(key)) {
        throw new Refusal(Replies.needsObjectModel(Keys.bucketOf(key.bytes()).toStringUtf8()));
      }
    }
  }

  private static int movedKeyBytes(Payload payload) {
    return payload.extension().moves().stream()
        .mapToInt(source -> payload.effects().get(source + 1).key().bytes().length)
        .sum();
  }

  private void writeEntry(long index, Payload payload) {
    out.varintField(ChangeEntry.INDEX_FIELD_NUMBER, index);
    out.varintField(ChangeEntry.TIME_MS_FIELD_NUMBER, payload.totals().timeMs());
    List<Effect> effects = payload.effects();
    List<PayloadExtension.Author> authors = payload.extension().authors();
    List<Integer> moves = payload.extension().moves();
    List<PayloadExtension.Share> shares = payload.extension().shares();
    byte[] by = {};
    int allowed = 0;
    int written = 0;
    for (int i = 0, author = 0, move = 0, share = 0; i < effects.size(); i++) {
      Effect effect = effects.get(i);
      if (author < authors.size() && authors.get(author).firstEffect() == i) {
        by = bounded(authors.get(author++).name());
      }
      boolean isMoved = move < moves.size() && moves.get(move) == i;
      move += isMoved ? 1 : 0;
      List<ByteString> frees =
          share < shares.size() && shares.get(share).effect() == i
              ? shares.get(share++).frees()
              : List.of();
      int ordinal = filter.namesBucket() && filter.numbers(effect.key()) ? allowed++ : 0;
      if (filter.passesAbsentDelete(effect.key())) {
        writeAbsentDelete(effect.key(), by, written);
      }
      if (!(effect.key().kind().codec() instanceof RowCodec.Streamed codec)
          || !filter.passes(effect.key())) {
        continue;
      }
      written++;
      int start = out.beginMessage(ChangeEntry.CHANGES_FIELD_NUMBER);
      out.varintField(Change.KIND_FIELD_NUMBER, codec.kindOf(effect).getNumber());
      codec.writeChange(effect, fullEntries, out);
      out.varintField(Change.ORDINAL_FIELD_NUMBER, ordinal);
      if (by.length > 0) {
        out.bytesField(Change.BY_FIELD_NUMBER, by, 0, by.length);
      }
      for (ByteString location : frees) {
        out.fieldHeader(Change.FREES_FIELD_NUMBER, location.size()).raw(location);
      }
      if (isMoved) {
        byte[] to = effects.get(i + 1).key().bytes();
        int name = Keys.nameOffset(to, to.length);
        out.bytesField(Change.MOVED_TO_FIELD_NUMBER, to, name, to.length - name);
      }
      out.endMessage(start);
    }
    out.varintField(ChangeEntry.UNFILTERED_CHANGES_FIELD_NUMBER, allowed);
  }

  private void writeAbsentDelete(RowKey row, byte[] by, int changesBefore) {
    int start = out.beginMessage(ChangeEntry.ABSENT_DELETES_FIELD_NUMBER);
    out.raw(
        Change.newBuilder()
            .setBucketBytes(Keys.bucketOf(row.bytes()))
            .setKey(requireNonNull(TombstoneRows.absentKeyIn(row)))
            .setBy(new String(by, UTF_8))
            .setOrdinal(changesBefore)
            .build()
            .toByteString());
    out.endMessage(start);
  }

  private boolean hasAbsentDeletes(Payload payload) {
    return payload.effects().stream().map(Effect::key).anyMatch(filter::passesAbsentDelete);
  }

  /** No credential has a longer name, but releases up to 0.2.0 logged any that a caller gave. */
  private static byte[] bounded(String author) {
    byte[] whole = author.getBytes(UTF_8);
    if (whole.length <= Limits.ID_BYTES) {
      return whole;
    }
    ByteBuffer bytes = ByteBuffer.allocate(Limits.ID_BYTES);
    UTF_8.newEncoder().encode(CharBuffer.wrap(author), bytes, true);
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  private ChangeEntry restOfFullEntry(Payload payload) {
    ChangeEntry.Builder rest =
        withSettings(payload, Settings::isOfData)
            .setShowsAbsentDeletes(filter.knowsObjectModel())
            .setObjects(payload.totals().objects())
            .setDigest(payload.totals().digest());
    for (Effect effect : payload.effects()) {
      if (OtherRows.include(effect.key().bytes())) {
        rest.addOtherRows(OtherRows.toWire(effect.key().bytes(), effect.after()));
        rest.setOtherRowsLevel(Math.max(rest.getOtherRowsLevel(), effect.key().kind().level()));
      }
    }
    return rest.build();
  }

  private static ChangeEntry.Builder withSettings(Payload payload, Predicate<String> isWanted) {
    ChangeEntry.Builder entry = ChangeEntry.newBuilder();
    for (PayloadExtension.Setting setting : payload.extension().settings()) {
      if (isWanted.test(setting.name())) {
        SettingChange.Builder change = entry.addSettingsBuilder().setName(setting.name());
        if (setting.value() != null) {
          change.setValue(setting.value());
        }
      }
    }
    return entry;
  }

  private boolean hasChanges(Payload payload) {
    return fullEntries || payload.effects().stream().map(Effect::key).anyMatch(filter::passes);
  }
}
