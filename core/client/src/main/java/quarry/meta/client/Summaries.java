package quarry.meta.client;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import quarry.meta.protocol.ScanPosition;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Summarize;
import quarry.meta.protocol.wire.SummaryPage;

/** Adds up the pages of a prefix's summary. */
final class Summaries {
  /** As many as the largest node has threads for. */
  private static final int RANGES = 8;

  private record Fetch(Summarize request, CompletableFuture<Indexed<SummaryPage>> page) {}

  private Summaries() {}

  /** A prefix that fits in one page takes one round trip, and no pin. */
  static Summary atOneIndex(Scope scope, String bucket, String prefix) {
    Indexed<SummaryPage> first = scope.await(() -> fetch(scope, request(bucket, prefix)).page());
    if (first.value().getContinuationToken().isEmpty()) {
      return Summary.of(first);
    }
    return Snapshot.readWhole(
        scope,
        () -> new Session(scope).snapshot(bucket, prefix, RANGES),
        snapshot -> snapshot.summarize(bucket, prefix));
  }

  /** Reads in parallel between those of the pin's splits that lie within the prefix. */
  static Summary pinned(Scope scope, Pin pin, String bucket, String prefix) {
    Summarize.Builder range = request(bucket, prefix).setPinId(pin.getPinId());
    ByteString start = ScanPosition.of(bucket, range.getPrefix());
    Queue<Fetch> fetches = new ArrayDeque<>();
    for (ByteString split : pin.getSplitsList()) {
      if (split.startsWith(start)) {
        fetches.add(fetch(scope, range.setTo(split)));
        range.setFrom(split);
      }
    }
    fetches.add(fetch(scope, range.clearTo()));
    Summary total = takePage(scope, fetches);
    while (!fetches.isEmpty()) {
      total = total.plus(takePage(scope, fetches));
    }
    return total;
  }

  /** Waits for the oldest fetch, and starts the one that follows it in its range. */
  private static Summary takePage(Scope scope, Queue<Fetch> fetches) {
    Fetch oldest = fetches.remove();
    Indexed<SummaryPage> page = scope.await(oldest::page);
    String token = page.value().getContinuationToken();
    if (!token.isEmpty()) {
      fetches.add(fetch(scope, oldest.request().toBuilder().setContinuationToken(token)));
    }
    return Summary.of(page);
  }

  private static Summarize.Builder request(String bucket, String prefix) {
    return Summarize.newBuilder().setBucket(bucket).setPrefix(Utf8.encode(prefix));
  }

  private static Fetch fetch(Scope scope, Summarize.Builder builder) {
    Summarize request = builder.build();
    return new Fetch(
        request,
        scope.read(
            scope.newRead().setSummarize(request),
            (reply, from) ->
                new Indexed<>(reply.getIndex(), SummaryPage.parseFrom(reply.getBody()))));
  }
}
