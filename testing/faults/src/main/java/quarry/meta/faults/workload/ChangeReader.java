package quarry.meta.faults.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.Indexed;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.Session;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/** Reads the change stream, and records the changes to the run's own objects. Thread-safe. */
record ChangeReader(String clusterId, List<String> buckets) {
  private static final Duration WAIT = Duration.ofMillis(100);

  /** A page's changes, and the index that it reaches. */
  record Page(long last, List<Change> changes) {}

  Caller.Result<Page> read(Caller caller, Session session, long after) {
    return caller.record(
        () ->
            fetch(
                session
                    .withObjectModel()
                    .changesAfter(new Cursor(clusterId, after))
                    .knowing(ChangeKinds.OF_FOURTH_LEVEL)),
        new Page(after, List.of()),
        (call, page) -> new Event.Changes(call, after, page.last, page.changes));
  }

  void readUnder(Caller caller, Session session, long after, String bucket, String prefix) {
    caller.record(
        () -> fetch(session.changesAfter(new Cursor(clusterId, after), bucket, prefix)),
        new Page(after, List.of()),
        (call, page) -> new Event.Filtered(call, bucket, prefix, after, page.last, page.changes));
  }

  private Indexed<Page> fetch(ChangeStream stream) {
    List<Change> changes = new ArrayList<>();
    for (ChangeEntry entry : stream.next(WAIT)) {
      for (var change : entry.getChangesList()) {
        if (!change.getKey().isEmpty() && buckets.contains(change.getBucket())) {
          String key = change.getKey().toStringUtf8();
          Item before = item(key, change.hasBefore(), change.getBefore());
          Item now = item(key, change.hasAfter(), change.getAfter());
          changes.add(
              new Change(
                  entry.getIndex(),
                  entry.getTimeMs(),
                  change.getBucket(),
                  key,
                  before,
                  now,
                  nullIfEmpty(change.getBy()),
                  nullIfEmpty(change.getMovedTo().toStringUtf8())));
        }
      }
    }
    long last = stream.cursor().index();
    return new Indexed<>(last + stream.lag(), new Page(last, changes));
  }

  private static @Nullable String nullIfEmpty(String text) {
    return text.isEmpty() ? null : text;
  }

  private static @Nullable Item item(String key, boolean present, ObjectRecord record) {
    return present ? NativeApi.item(new ObjectInfo(key, record)) : null;
  }
}
