package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Compares buckets with the store's inventory while both take writes, in bounded memory. It sorts
 * the inventory, and walks it beside a listing of each bucket. For one use, by one thread.
 */
public final class Comparer {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final List<BucketComparison> results = new ArrayList<>();
  private final List<Input> inputs = new ArrayList<>();
  private final QuarryClient client;
  private final ImportOptions options;
  private final long asOfMs;
  private final Observer observer;
  private final Mismatches mismatches;

  // The listing of the last bucket in the results, and its next record.
  private Iterator<ListPage> pages = Collections.emptyIterator();
  private Iterator<ObjectInfo> page = Collections.emptyIterator();
  private @Nullable ObjectRecord ahead;
  private ByteString aheadKey = ByteString.EMPTY;

  /**
   * Prepares a comparison.
   *
   * @param onDifferingBucket hears of a bucket as soon as it is known to differ
   */
  public Comparer(
      QuarryClient client,
      List<Path> files,
      ImportOptions options,
      Observer observer,
      Consumer<String> onDifferingBucket)
      throws IOException {
    for (Path file : files) {
      inputs.addAll(Input.resolve(file, options));
    }
    this.asOfMs = inputs.stream().mapToLong(Input::asOfMs).min().orElse(options.asOfMs());
    if (asOfMs == 0) {
      throw new IllegalArgumentException("Say with --as-of when the store began the inventory");
    } else if (asOfMs > System.currentTimeMillis()) {
      throw new IllegalArgumentException(
          "The inventory's time, " + Instant.ofEpochMilli(asOfMs) + ", is in the future");
    }
    this.client = client;
    this.options = options;
    this.observer = observer;
    this.mismatches = new Mismatches(new ChangesSince(client, asOfMs), observer, onDifferingBucket);
  }

  /**
   * Compares every bucket that the files or the options name.
   *
   * @param scratch has room for the sorted rows
   */
  public List<BucketComparison> compare(Path scratch) throws IOException {
    try (SortedInput rows = new SortedInput(scratch)) {
      InputReader.read(inputs, options, observer, rows);
      if (rows.dropped().bad() > 0) {
        throw new IllegalArgumentException(
            "Nothing was compared, because the inventory has bad rows");
      } else if (rows.size() == 0) {
        if (options.bucket() == null) {
          throw new IllegalArgumentException(
              "The inventory lists no object; name its bucket with --bucket");
        }
        startBucket(options.bucket());
      }
      for (SortedKeys keys = rows.keys(); keys.hasMore(); ) {
        compareChunk(keys.next());
        observer.onProgress((double) keys.taken() / rows.size(), keys.taken());
      }
    }
    finishBucket();
    mismatches.settle();
    return results;
  }

  private void compareChunk(Chunk chunk) {
    if (chunk.leftOut.report().unsettled() > 0) {
      throw new IllegalArgumentException(chunk.leftOut.notices().getFirst());
    }
    chunk.objects.forEach(
        (bucket, keys) -> {
          if (results.isEmpty() || !results.getLast().bucket().equals(bucket)) {
            finishBucket();
            startBucket(bucket);
          }
          keys.forEach(this::compareUpTo);
        });
  }

  private void startBucket(String bucket) {
    results.add(new BucketComparison(bucket));
    if (client.statBucket(bucket).isPresent()) {
      pages = client.listAll(ListQuery.of(bucket).fullRecords()).iterator();
      advance();
    }
  }

  private void finishBucket() {
    while (ahead != null) {
      takeRecord(null);
    }
  }

  private void compareUpTo(KeyRows rows) {
    while (ahead != null && KEY_ORDER.compare(aheadKey, rows.key()) < 0) {
      takeRecord(null);
    }
    Row newest = rows.newest();
    Row listed = newest.state().deleted() ? null : newest;
    if (ahead != null && aheadKey.equals(rows.key())) {
      takeRecord(listed);
    } else if (listed != null) {
      count(rows.key(), listed, null);
    }
  }

  private void takeRecord(@Nullable Row listed) {
    int parts = listed == null ? 0 : listed.state().record().getPartListCount();
    if (parts > 0 && ahead != null && ahead.getPartCount() == parts) {
      ahead = StoredKeys.withParts(client, results.getLast().bucket(), aheadKey, ahead, parts);
    }
    count(aheadKey, listed, ahead);
    advance();
  }

  private void count(ByteString key, @Nullable Row listed, @Nullable ObjectRecord recorded) {
    BucketComparison counts = results.getLast();
    if (recorded != null && recorded.getContentType().isEmpty()) {
      counts.withoutContentType++;
    }
    Mismatch mismatch = Mismatch.of(listed, recorded, asOfMs);
    if (mismatch == null) {
      counts.same++;
    } else {
      mismatches.add(counts, key, mismatch);
    }
  }

  private void advance() {
    while (!page.hasNext() && pages.hasNext()) {
      page = pages.next().objects().iterator();
    }
    ahead = null;
    if (page.hasNext()) {
      ObjectInfo next = page.next();
      ahead = next.record();
      aheadKey = ByteString.copyFromUtf8(next.key());
    }
  }
}
