package quarry.meta.requests;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.Changes;
import quarry.meta.namespace.FormerBuckets;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.protocol.LogPosition;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.Reply;

/** Makes the change stream's replies from log entries. Any thread may call it. */
final class ChangePageBuilder {
  static final int MAX_PAGE_BYTES = 4 << 20;

  /** More than the log adds to a payload. */
  private static final int FRAMING_BYTES = 1 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(ChangePageBuilder.class);

  /** A page or an error. {@code emptyUpTo} is the end of a page that has no entry. */
  record Page(Reply reply, @Nullable LogCursor emptyUpTo) {}

  private final String clusterId;
  private final ReadGate gate;
  private final DecodedEntries decoded;
  private final FormerBuckets formerBuckets;
  private final long maxEntryBytes;

  ChangePageBuilder(
      String clusterId,
      ReadGate gate,
      DecodedEntries decoded,
      FormerBuckets formerBuckets,
      long maxEntryBytes) {
    this.formerBuckets = formerBuckets;
    this.clusterId = clusterId;
    this.gate = gate;
    this.decoded = decoded;
    this.maxEntryBytes = maxEntryBytes;
  }

  Page pageOrError(List<Entry> entries, ChangePoll poll, long applied) {
    try {
      return page(entries, poll, applied);
    } catch (RuntimeException e) {
      LOG.error("Cannot decode the changes from index {}", entries.getFirst().getIndex(), e);
      return new Page(
          Replies.error(ErrorCode.INTERNAL, "this node cannot decode the changes; see its log"),
          null);
    }
  }

  /** Whether an entry that takes so much of the log can be refused without reading it. */
  boolean isTooLarge(long loggedBytes, ChangePoll poll) {
    return poll.filter().passesEverything() && loggedBytes > maxEntryBytes + FRAMING_BYTES;
  }

  /** A page without entries that ends at this index. */
  Reply empty(long index, long hash) {
    return reply(gate.appliedIndex(), ByteString.EMPTY, cursor(index, hash));
  }

  LogCursor cursor(long index, long hash) {
    long era = erasForTokens(index, index).getOrDefault(index, LogPosition.UNKNOWN);
    return LogCursor.newBuilder()
        .setClusterId(clusterId)
        .setHistoryId(gate.historyId())
        .setIndex(index)
        .setHash(hash)
        .setEra(era)
        .setEraIndex(era == LogPosition.UNKNOWN ? 0 : index)
        .build();
  }

  /** Stops early if entries grow into more than a page should hold. A heavy one goes alone. */
  private Page page(List<Entry> entries, ChangePoll poll, long applied) {
    int loggedBytes = entries.stream().mapToInt(entry -> entry.getPayload().size()).sum();
    Changes changes =
        new Changes(
            poll.filter().passesEverything() ? Math.min(2 * loggedBytes, MAX_PAGE_BYTES) : 0,
            poll.filter(),
            poll.request().getFullEntries(),
            formerBuckets.guard(poll.credential(), poll.filter()));
    Entry first = entries.getFirst();
    if (first.getKind() == Entry.Kind.DATA
        && changes.isLargerThan(maxEntryBytes, first.getPayload())) {
      return new Page(Replies.tooLarge(), null);
    }
    long pageBytes = Math.min(MAX_PAGE_BYTES, maxEntryBytes / 2);
    int next = 0;
    try {
      do {
        add(entries.get(next), changes);
      } while (++next < entries.size()
          && changes.bytes() + plainBytes(entries.get(next)) < pageBytes);
    } catch (Changes.Refusal refusal) {
      // The reader first gets all that comes before.
      if (next == 0) {
        return new Page(refusal.reply(), null);
      }
    }
    Entry last = entries.get(next - 1);
    ByteString body = changes.finish();
    LogCursor end = cursor(last.getIndex(), last.getHash());
    Map<Long, Long> eras = erasForTokens(first.getIndex(), last.getIndex());
    ByteString listedEras =
        eras.size() > 1
            ? ChangePage.newBuilder().putAllEras(eras).build().toByteString()
            : ByteString.EMPTY;
    return new Page(reply(applied, body.concat(listedEras), end), body.isEmpty() ? end : null);
  }

  private void add(Entry entry, Changes changes) {
    Payload known = decoded.find(entry);
    if (known != null) {
      changes.add(entry.getIndex(), entry.getHash(), known);
    } else if (entry.getKind() == Entry.Kind.DATA) {
      changes.add(entry.getIndex(), entry.getHash(), entry.getPayload());
    }
  }

  private static long plainBytes(Entry entry) {
    return entry.getKind() == Entry.Kind.DATA ? Payload.plainBytes(entry.getPayload()) : 0;
  }

  private static Reply reply(long applied, ByteString entries, LogCursor end) {
    ChangePage rest =
        ChangePage.newBuilder()
            .setLastIndex(end.getIndex())
            .setCursor(end)
            .setShowsAbsentDeletes(true)
            .build();
    return Reply.newBuilder()
        .setIndex(applied)
        .setBody(entries.concat(rest.toByteString()))
        .build();
  }

  private Map<Long, Long> erasForTokens(long from, long to) {
    Lineage lineage = gate.lineage();
    return lineage.keepsEveryEra() ? lineage.erasOf(from, to) : Map.of();
  }
}
