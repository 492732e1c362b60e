package quarry.meta.ledgerview.billing;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.SourceReader;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Finds entries that lead up to a known position and survive only in a node's detached log. They
 * may be of another log, so their chain of hashes is followed until it meets the known one. It
 * yields proved cursors, with which they can be read like any others. For one thread.
 */
final class DetachedStretch {
  private final SourceReader anyLog;
  private final long fromIndex;
  private final long knownIndex;
  private final HashWalk known;

  /** One for each page of the candidate. */
  private final NavigableMap<Long, Long> cursors = new TreeMap<>();

  /** Of the last entry, without which no search for the others is of use. */
  private SourceReader.@Nullable Call<ChangePage> probe;

  private @Nullable LogStart start;
  private HashWalk candidate;

  /** It goes back to the first index at most. The second is that of the gap's last entry. */
  DetachedStretch(SourceReader source, long fromIndex, long knownIndex, Gap.End end) {
    this.anyLog = source.includingDetached();
    this.fromIndex = fromIndex;
    this.knownIndex = knownIndex;
    this.known = new HashWalk(source, end.hash() == 0 ? knownIndex : end.hashIndex(), end.hash());
    this.candidate = new HashWalk(anyLog, knownIndex, 0);
    this.probe = anyLog.resume(knownIndex - 1, 0);
  }

  /**
   * Returns hashes by index, all before the known one, and none if nothing leads up to that. If it
   * returns null, call it again after the next reply.
   *
   * @throws QuarryException if a read failed, which ends the search
   */
  @Nullable NavigableMap<Long, Long> search() {
    if (probe != null) {
      if (!probe.isDone()) {
        return null;
      }
      probe.get();
      probe = null;
      // An entry gives its own hash, so the one at the first index must be read too.
      start = new LogStart(anyLog, Math.max(0, fromIndex - 1) - 1, knownIndex - 1);
    }
    while (true) {
      if (start != null) {
        if (!start.search()) {
          return null;
        }
        candidate = new HashWalk(anyLog, start.index(), 0);
        cursors.clear();
        start = null;
      }
      for (Map.Entry<Long, Long> each : candidate.hashes().entrySet()) {
        Long truth = known.hashes().get(each.getKey());
        if (truth != null) {
          return truth.equals(each.getValue())
              ? cursors.headMap(knownIndex, false)
              : Collections.emptyNavigableMap();
        }
      }
      // Pages leave out some entries, so the two may first share an index after the known one.
      HashWalk behind = candidate.index() < known.index() ? candidate : known;
      if (!behind.hasReply()) {
        return null;
      } else if (!advance(behind)) {
        return Collections.emptyNavigableMap();
      }
    }
  }

  /** Returns false if the search cannot go on. */
  private boolean advance(HashWalk chain) {
    try {
      if (!chain.takeReply()) {
        return false;
      }
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.CURSOR_COMPACTED || chain.index() >= knownIndex - 1) {
        throw e;
      }
      // It ends too early or is being trimmed. A later one may still lead up to the known index.
      start = new LogStart(anyLog, chain.index(), knownIndex - 1);
      return true;
    }
    Map.Entry<Long, Long> first = candidate.hashes().ceilingEntry(fromIndex);
    if (first != null) {
      cursors.put(first.getKey(), first.getValue());
    }
    return true;
  }
}
