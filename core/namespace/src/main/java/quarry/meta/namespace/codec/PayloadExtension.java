package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What format level 2 adds to a payload: sections, each a tag, a count and that many items. An
 * empty section is left out, and an unknown one is an error.
 *
 * @param authors ascending by their first effects
 * @param moves ascending positions of the effects that delete a rename's source. The next effect
 *     writes its target
 * @param spans of the writes whose retries must learn what they displaced
 * @param answers from format level 3
 * @param shares from format level 3, ascending by their effects
 * @param oldDigests by an effect's position, its old row's term in the digest, where the effect has
 *     only a part of that row. Logged from format level 4
 */
public record PayloadExtension(
    List<Setting> settings,
    List<Author> authors,
    List<Integer> moves,
    List<Span> spans,
    List<RememberedAnswer> answers,
    List<Share> shares,
    Map<Integer, Long> oldDigests) {
  public static final PayloadExtension EMPTY =
      new PayloadExtension(
          List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), Map.of());

  private static final int SETTINGS = 1;
  private static final int AUTHORS = 2;
  private static final int MOVES = 3;
  private static final int SPANS = 4;
  private static final int ANSWERS = 5;
  private static final int SHARES = 6;
  private static final int OLD_DIGESTS = 7;

  /** A cluster-wide setting gets a value, or with null is removed. */
  public record Setting(String name, @Nullable ByteString value) {}

  /** The credential that made the effects from this one up to the next author's; may be empty. */
  public record Author(int firstEffect, String name) {}

  /**
   * The effects of one write. A remembered answer's id takes the place of the first two numbers.
   */
  public record Span(long session, long sequence, int firstEffect, int effects) {}

  /**
   * An effect in a bucket whose records may share blobs.
   *
   * @param frees the locations that it leaves with no holder
   */
  public record Share(int effect, List<ByteString> frees) {}

  /** Returns one that can be added to. */
  public static PayloadExtension mutable() {
    return new PayloadExtension(
        new ArrayList<>(0),
        new ArrayList<>(0),
        new ArrayList<>(0),
        new ArrayList<>(0),
        new ArrayList<>(0),
        new ArrayList<>(0),
        new TreeMap<>());
  }

  boolean isEmpty() {
    return settings.isEmpty()
        && authors.isEmpty()
        && moves.isEmpty()
        && spans.isEmpty()
        && answers.isEmpty()
        && shares.isEmpty()
        && oldDigests.isEmpty();
  }

  void write(ByteWriter out, long timeMs) {
    section(SETTINGS, settings, out, setting -> writeSetting(setting, out));
    section(AUTHORS, authors, out, author -> out.varint(author.firstEffect).text(author.name));
    section(MOVES, moves, out, move -> out.varint(move));
    section(
        SPANS,
        spans,
        out,
        span ->
            out.varint(span.session)
                .varint(span.sequence)
                .varint(span.firstEffect)
                .varint(span.effects));
    section(ANSWERS, answers, out, answer -> answer.write(out, timeMs));
    section(SHARES, shares, out, share -> writeShare(share, out));
    section(
        OLD_DIGESTS,
        oldDigests.entrySet(),
        out,
        old -> out.varint(old.getKey()).fixed64(old.getValue()));
  }

  /** Reads to the end, and adds to a {@link #mutable} extension. */
  static void read(ByteReader in, long timeMs, PayloadExtension extension) {
    while (in.remaining() > 0) {
      int tag = in.u8();
      for (int left = in.count(); left > 0; left--) {
        switch (tag) {
          case SETTINGS -> extension.settings.add(readSetting(in));
          case AUTHORS -> extension.authors.add(new Author((int) in.varint(), in.text()));
          case MOVES -> extension.moves.add((int) in.varint());
          case SPANS ->
              extension.spans.add(
                  new Span(in.varint(), in.varint(), (int) in.varint(), (int) in.varint()));
          case ANSWERS -> extension.answers.add(RememberedAnswer.read(in, timeMs));
          case SHARES -> extension.shares.add(readShare(in));
          case OLD_DIGESTS -> extension.oldDigests.put((int) in.varint(), in.fixed64());
          default -> throw new MalformedException("a log entry has the unknown section " + tag);
        }
      }
    }
  }

  private static <T> void section(
      int tag, Collection<T> items, ByteWriter out, Consumer<T> writer) {
    if (!items.isEmpty()) {
      out.u8(tag).varint(items.size());
      items.forEach(writer);
    }
  }

  private static void writeSetting(Setting setting, ByteWriter out) {
    out.text(setting.name).u8(setting.value == null ? 0 : 1);
    if (setting.value != null) {
      out.varint(setting.value.size()).raw(setting.value);
    }
  }

  private static Setting readSetting(ByteReader in) {
    return new Setting(in.text(), in.u8() == 0 ? null : ByteString.copyFrom(in.raw(in.count())));
  }

  private static void writeShare(Share share, ByteWriter out) {
    out.varint(share.effect).varint(share.frees.size());
    share.frees.forEach(location -> out.varint(location.size()).raw(location));
  }

  private static Share readShare(ByteReader in) {
    Share share = new Share((int) in.varint(), new ArrayList<>(0));
    for (int left = in.count(); left > 0; left--) {
      share.frees.add(ByteString.copyFrom(in.raw(in.count())));
    }
    return share;
  }
}
