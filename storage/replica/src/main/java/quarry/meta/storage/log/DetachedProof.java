package quarry.meta.storage.log;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.history.Stretch;
import quarry.meta.protocol.LogPosition;

/**
 * Gathers the {@link Stretch} that proves a detached segment's entries: the segment itself, and as
 * many of its neighbours in the hash chain as it takes. It remembers outlines and never verdicts,
 * so each file is read once, and each answer holds for the log that is asked about. One thread.
 */
final class DetachedProof {
  interface Files {
    /** Null if nothing of the file is sound. */
    @Nullable Stretch outline(ColdSegment segment) throws IOException;
  }

  private final Files files;
  private final LongUnaryOperator eraOfHash;
  private final Map<ColdSegment, Stretch> outlines = new HashMap<>();

  DetachedProof(Files files, LongUnaryOperator eraOfHash) {
    this.eraOfHash = eraOfHash;
    this.files = files;
  }

  /**
   * The last entry of a segment that the log with these eras is proved to have, or less than its
   * first.
   *
   * @param held every segment of the cold log
   */
  long provenThrough(ColdSegment segment, Set<ColdSegment> held, LongUnaryOperator eraAt)
      throws IOException {
    outlines.keySet().retainAll(held);
    Stretch stretch = outline(segment);
    if (stretch == null) {
      return 0;
    }
    long end = stretch.last().getIndex();
    // A file that does not name its membership may follow one that does.
    for (boolean isKnown = stretch.membership() != null; !isKnown && !hasKnownBase(stretch); ) {
      Stretch earlier = before(stretch, held);
      if (earlier == null) {
        break;
      }
      isKnown = earlier.knowsLastEra();
      stretch = earlier.with(stretch);
    }
    while (stretch.provenThrough(eraAt, eraOfHash) < end
        && !stretch.endsOutside(eraAt, eraOfHash)) {
      Stretch later = after(stretch, held);
      if (later == null) {
        break;
      }
      stretch = stretch.with(later);
    }
    return Math.min(end, stretch.provenThrough(eraAt, eraOfHash));
  }

  private boolean hasKnownBase(Stretch stretch) {
    return eraOfHash.applyAsLong(stretch.base().getHash()) != LogPosition.UNKNOWN;
  }

  private @Nullable Stretch before(Stretch stretch, Set<ColdSegment> held) throws IOException {
    for (ColdSegment each : held) {
      if (each.lastIndex() == stretch.base().getIndex() && !each.isEmpty()) {
        Stretch earlier = outline(each);
        if (earlier != null && earlier.last().equals(stretch.base())) {
          return earlier;
        }
      }
    }
    return null;
  }

  private @Nullable Stretch after(Stretch stretch, Set<ColdSegment> held) throws IOException {
    for (ColdSegment each : held) {
      if (each.baseIndex() == stretch.last().getIndex()) {
        Stretch later = outline(each);
        if (later != null
            && later.base().equals(stretch.last())
            && !stretch.with(later).equals(stretch)) {
          return later;
        }
      }
    }
    return null;
  }

  private @Nullable Stretch outline(ColdSegment segment) throws IOException {
    Stretch outline = outlines.get(segment);
    if (outline == null) {
      outline = files.outline(segment);
      if (outline != null) {
        outlines.put(segment, outline);
      }
    }
    return outline;
  }
}
