package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Tombstone;
import quarry.meta.protocol.wire.Tombstones;
import quarry.meta.protocol.wire.Versioning;

/**
 * Copies each object's headers from the old store into its record. A record changes only if it
 * still has the version that was read before the HEAD, and the HEAD gave its etag and size. A
 * record that has its headers says so, and is passed over, so a stopped copy needs no saved
 * position. For one thread.
 */
public final class HeaderCopier {
  private static final int PAGES_IN_FLIGHT = 4;

  /** What a kill can cost, in seconds of HEADs for each page. */
  private static final int PAGE_SECONDS = 2;

  private static final int MAX_PAGE_KEYS = 500;
  private static final int NAMED_PER_BUCKET = 100;

  /**
   * What became of a bucket's records.
   *
   * @param present those that had their headers already
   * @param left those that still lack them, and were reported
   */
  public record Result(long copied, long present, long left) {}

  private final QuarryClient client;
  private final BiFunction<String, String, Optional<Map<String, String>>> heads;
  private final Observer observer;
  private final int rate;
  private final Throttle throttle;

  private volatile boolean hasWritten;

  /**
   * Prepares a copy.
   *
   * @param heads gives the store's headers for a bucket and key, by their names in lower case
   * @param rate the most HEADs a second
   */
  public HeaderCopier(
      QuarryClient client,
      BiFunction<String, String, Optional<Map<String, String>>> heads,
      int rate,
      Observer observer) {
    this.throttle = new Throttle(rate);
    this.client = client.forImport();
    this.heads = heads;
    this.rate = rate;
    this.observer = observer;
  }

  public boolean hasWritten() {
    return hasWritten;
  }

  public Result copy(String bucket) {
    return new Pass(bucket).run();
  }

  /** One walk through a bucket. */
  private final class Pass {
    private final String bucket;
    private final AtomicLong copied = new AtomicLong();
    private final AtomicLong present = new AtomicLong();
    private final AtomicLong left = new AtomicLong();

    Pass(String bucket) {
      this.bucket = bucket;
    }

    Result run() {
      BucketDetails details = client.describeBucket(bucket).value();
      long objects = details.toRecord().getTotals().getObjects();
      int batchKeys = Math.clamp((long) rate * PAGE_SECONDS, 1, MAX_PAGE_KEYS);
      Calls pages = new Calls(PAGES_IN_FLIGHT);
      for (ListPage page : client.listAll(ListQuery.of(bucket).fullRecords())) {
        List<String> keys =
            page.objects().stream()
                .filter(object -> !StoreHeaders.areIn(object.record()))
                .map(ObjectInfo::key)
                .toList();
        if (!keys.isEmpty() && details.versioning() != Versioning.UNVERSIONED) {
          throw new IllegalArgumentException(
              bucket
                  + " keeps versions, so each record that got its headers would be kept twice."
                  + " Nothing was changed there");
        }
        present.addAndGet(page.objects().size() - keys.size());
        for (int from = 0; from < keys.size(); from += batchKeys) {
          List<String> some = keys.subList(from, Math.min(keys.size(), from + batchKeys));
          pages.start(1, () -> copy(some));
          show(objects);
        }
        show(objects);
      }
      pages.awaitAll();
      return new Result(copied.get(), present.get(), left.get());
    }

    private void show(long objects) {
      long done = copied.get() + present.get() + left.get();
      observer.onProgress((double) done / Math.max(1, objects), done);
    }

    private void copy(List<String> keys) {
      // Unlike a listing, a stat gives inline bodies.
      List<Optional<ObjectInfo>> objects = client.statMany(bucket, keys).value();
      Tombstones deletes = Calls.await(client.migrations().tombstones(bucket, keys));
      DeleteTracking tracking = deletes.getTracking();
      Set<Long> imported = new StoredKeys(client).importedVersions(bucket, objects, tracking);
      // In a migration a record stays an import's only by a receipt, which covers a whole batch.
      List<Update> plain = Collections.synchronizedList(new ArrayList<>());
      List<Update> withReceipt = Collections.synchronizedList(new ArrayList<>());
      Calls calls = new Calls(keys.size());
      for (int i = 0; i < keys.size(); i++) {
        if (objects.get(i).isEmpty()) {
          continue;
        }
        String key = keys.get(i);
        ObjectRecord record = objects.get(i).get().record();
        Tombstone tombstone = deletes.getTombstones(i);
        boolean isClients =
            Present.isFromMigration(record, tracking) && !imported.contains(record.getVersion());
        Consumer<PutOp> add =
            isClients || tracking.getState() != DeleteTracking.State.MIGRATING
                ? put -> plain.add(new Update(key, put))
                : put ->
                    withReceipt.add(new Update(key, put.ifNotDeletedSince(tracking, tombstone)));
        calls.start(1, () -> withHeaders(key, record).ifPresent(add));
      }
      calls.awaitAll();
      write(plain);
      write(withReceipt);
    }

    private Optional<PutOp> withHeaders(String key, ObjectRecord record) {
      try {
        Map<String, String> headers =
            throttle
                .send(() -> heads.apply(bucket, key))
                .orElseThrow(
                    () -> new BadRow("the store has no such object; import its delete marker"));
        ObjectRecord whole =
            StoreHeaders.addedTo(record, headers).toBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .build();
        return Optional.of(
            PutOp.of(whole)
                .modified(Instant.ofEpochMilli(record.getModifiedMs()))
                .ifVersion(record.getVersion()));
      } catch (BadRow problem) {
        leave(key, problem.getMessage());
        return Optional.empty();
      }
    }

    private void write(List<Update> updates) {
      if (updates.isEmpty()) {
        return;
      }
      try {
        client.batch(bucket, updates.stream().map(Update::put).toList());
        copied.addAndGet(updates.size());
        hasWritten = true;
      } catch (QuarryException e) {
        boolean isRace =
            e.code() == ErrorCode.PRECONDITION_FAILED || e.code() == ErrorCode.NO_SUCH_KEY;
        if (!isRace && e.code() != ErrorCode.INVALID_ARGUMENT) {
          throw e;
        } else if (updates.size() > 1) {
          write(updates.subList(0, updates.size() / 2));
          write(updates.subList(updates.size() / 2, updates.size()));
        } else {
          leave(
              updates.getFirst().key,
              isRace
                  ? "the record changed meanwhile; run the command again"
                  : String.valueOf(e.getMessage()));
        }
      }
    }

    private void leave(String key, String reason) {
      if (left.incrementAndGet() <= NAMED_PER_BUCKET) {
        observer.onNotice(Texts.quote(bucket + "/" + key) + ": " + reason);
      }
    }
  }

  private record Update(String key, PutOp put) {}
}
