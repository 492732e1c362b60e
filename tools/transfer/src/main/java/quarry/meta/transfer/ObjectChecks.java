package quarry.meta.transfer;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.remote.OldStore;

/**
 * Asks the two stores what no inventory shows of an object: whether the new one finds its data, and
 * whether the old one has tags for it that its record lacks. One thread starts and awaits the
 * checks.
 */
final class ObjectChecks {
  private static final int NAMED_PER_BUCKET = 100;

  /** How many objects of one bucket have failed. */
  record Failures(String bucket, AtomicLong unread, AtomicLong tagged) {
    Failures(String bucket) {
      this(bucket, new AtomicLong(), new AtomicLong());
    }
  }

  private final Calls calls = new Calls(Throttle.CONNECTIONS);
  private final QuarryClient client;
  private final OldStore oldStore;
  private final Cutover.NewStore newStore;
  private final Throttle toOld;
  private final Throttle toNew;
  private final Observer observer;

  ObjectChecks(
      QuarryClient client,
      OldStore oldStore,
      Cutover.NewStore newStore,
      int rate,
      Observer observer) {
    this.client = client;
    this.oldStore = oldStore;
    this.newStore = newStore;
    this.toOld = new Throttle(rate);
    this.toNew = new Throttle(rate);
    this.observer = observer;
  }

  void start(Failures failures, String key, ObjectRecord listed, ObjectRecord recorded) {
    String bucket = failures.bucket;
    calls.start(
        1,
        () -> {
          // Attributes are opaque, so only a row from after the pause shows that they are current.
          boolean holdsTags = !listed.getAttributes().isEmpty() && StoreHeaders.showTags(recorded);
          if (!holdsTags && toOld.send(() -> oldStore.hasTags(bucket, key))) {
            report(failures.tagged, bucket, key, "the object has tags that its record lacks");
          }
          lastBytesOfBlobs(bucket, key, recorded).stream()
              .map(at -> toNew.send(() -> newStore.probe(bucket, key, recorded.getEtag(), at)))
              .flatMap(Optional::stream)
              .findFirst()
              .ifPresent(problem -> report(failures.unread, bucket, key, problem));
        });
  }

  void awaitAll() {
    calls.awaitAll();
  }

  /** A blob that was cut short lacks its last byte. */
  private List<Long> lastBytesOfBlobs(String bucket, String key, ObjectRecord record) {
    if (record.getPartCount() > 0) {
      return client.uploads().parts(bucket, key).getPartsList().stream()
          .filter(part -> part.getSize() > 0)
          .map(part -> part.getOffset() + part.getSize() - 1)
          .toList();
    }
    return record.getSize() == 0 || record.getLocation().isEmpty()
        ? List.of()
        : List.of(record.getSize() - 1);
  }

  private void report(AtomicLong count, String bucket, String key, String problem) {
    if (count.incrementAndGet() <= NAMED_PER_BUCKET) {
      observer.onNotice(Texts.quote(bucket + "/" + key) + ": " + Texts.escape(problem));
    }
  }
}
