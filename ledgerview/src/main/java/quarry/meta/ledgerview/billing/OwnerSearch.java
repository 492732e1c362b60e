package quarry.meta.ledgerview.billing;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.SourceReader;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Finds the buckets' owners at an index, which {@code bucket_usage} does not hold. It lists the
 * buckets as they are now, and then reads the entries since that index, each of which names any
 * owner that it replaced. So it needs no pin. For one thread.
 */
final class OwnerSearch {
  private final SourceReader source;
  private final @Nullable LogArchive archive;
  private final UsageAtIndex usage;
  private final MeterFeed feed;
  private final Map<String, String> listed = new HashMap<>();
  private final EarlierOwners earlier = new EarlierOwners();

  /** Null once every bucket is listed. */
  private SourceReader.@Nullable Call<BucketPage> listing;

  private String lastName = "";

  /** The highest that any page reflects. */
  private long listedIndex;

  OwnerSearch(SourceReader source, MeterOptions options, UsageAtIndex usage) {
    this.source = source.in(usage.history());
    this.archive = options.archive();
    this.usage = usage;
    this.feed = new MeterFeed(source, options.pacing(), usage.index(), usage.history());
    this.listing = this.source.buckets("", usage.index());
  }

  /** The same totals with their owners, or null while it has more to read. */
  @Nullable UsageAtIndex result() {
    return listing != null || feed.index() < listedIndex
        ? null
        : new UsageAtIndex(usage.index(), usage.history(), usage.rows(), earlier.given(listed));
  }

  /**
   * Does a bounded amount of work, and returns the time of the next call.
   *
   * @throws QuarryException if a read failed; it may be called again
   */
  long advance(long nowMs) {
    if (listing != null) {
      if (!listing.isDone()) {
        return Long.MAX_VALUE;
      }
      takePage(listing);
      return nowMs;
    }
    for (ChangeEntry entry; (entry = feed.next()) != null; ) {
      earlier.note(entry);
    }
    try {
      return feed.index() >= listedIndex || feed.receive(nowMs) ? nowMs : feed.dueMs();
    } catch (QuarryException e) {
      if (e.code() == ErrorCode.CURSOR_COMPACTED && archive != null && feed.readFrom(archive)) {
        return nowMs;
      }
      throw e;
    }
  }

  private void takePage(SourceReader.Call<BucketPage> call) {
    boolean isLast = false;
    try {
      SourceReader.Answer<BucketPage> page = call.get();
      listedIndex = Math.max(listedIndex, page.index());
      for (BucketRecord bucket : page.body().getBucketsList()) {
        listed.put(bucket.getName(), bucket.getConfig().getOwner());
        lastName = bucket.getName();
      }
      isLast = !page.body().getTruncated();
    } finally {
      listing = isLast ? null : source.buckets(lastName, usage.index());
    }
  }
}
