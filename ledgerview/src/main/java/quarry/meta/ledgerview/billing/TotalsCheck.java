package quarry.meta.ledgerview.billing;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;

/**
 * Compares what the meter holds with the totals and owners that the cluster keeps for each bucket.
 * No checksum shows an entry that was misread, as a mirror or archiver of release 0.3.0 misreads an
 * upload. It lists the buckets page by page, and compares each page when the meter stands at that
 * page's index. For one thread.
 */
final class TotalsCheck {
  /** The meter is not what the log's entries add up to. */
  static final class Mismatch extends RuntimeException {
    private static final long serialVersionUID = 1;

    Mismatch(String bucket, long index, Object measured, Object counted) {
      super(
          "at index %d the meter has %s for the bucket %s, but the cluster has %s"
              .formatted(index, measured, bucket, counted));
    }
  }

  private record Totals(long objects, BigInteger bytes) {
    static final Totals NONE = new Totals(0, BigInteger.ZERO);

    Totals plus(Totals other) {
      return new Totals(objects + other.objects, bytes.add(other.bytes));
    }

    @Override
    public String toString() {
      return objects + " objects of " + bytes + " bytes";
    }
  }

  private static final long INTERVAL_MS = 300_000;
  private static final long RETRY_MS = 60_000;

  private final PeriodStore store;

  private SourceReader.@Nullable Call<BucketPage> asked;
  private SourceReader.@Nullable Answer<BucketPage> page;
  private long dueMs = Long.MIN_VALUE;

  // Of the round through all buckets that is under way.
  private String lastName = "";
  private long closedBefore;
  private boolean hasAllTotals;

  TotalsCheck(PeriodStore store) {
    this.store = store;
  }

  /** The meter must have applied all that the feed has handed out, and nothing else. */
  void askIfDue(Meter meter, SourceReader source, MeterFeed feed, long nowMs) {
    if (asked == null && page == null && nowMs >= dueMs) {
      if (lastName.isEmpty()) {
        closedBefore = meter.openNumber() - 1;
        hasAllTotals = true;
      }
      asked = source.in(feed.history()).buckets(lastName, feed.index());
    }
  }

  /** Whether the meter must wait, since it might otherwise pass the reply's index. */
  boolean awaitsReply(long nowMs) {
    if (asked != null && asked.isDone()) {
      try {
        page = asked.get();
        dueMs = page.body().getTruncated() ? nowMs : nowMs + INTERVAL_MS;
      } catch (QuarryException e) {
        // The feed reports a cluster that cannot be read.
        dueMs = nowMs + RETRY_MS;
      }
      asked = null;
    }
    return asked != null;
  }

  /**
   * The meter has applied every entry up to this index, and no later one.
   *
   * @throws Mismatch if it is wrong
   */
  void reached(Meter meter, long index) {
    if (page == null || index < page.index()) {
      return;
    }
    SourceReader.Answer<BucketPage> listed = page;
    BucketPage body = listed.body();
    String through = body.getTruncated() ? body.getBucketsList().getLast().getName() : null;
    Map<String, Totals> held = heldUpTo(meter, through);
    for (BucketRecord bucket : body.getBucketsList()) {
      Totals measured = held.getOrDefault(bucket.getName(), Totals.NONE);
      held.remove(bucket.getName());
      hasAllTotals &= bucket.hasTotals();
      if (bucket.hasTotals()) {
        String name = bucket.getName();
        BigInteger bytes = new BigInteger(1, bucket.getTotals().getBytes().toByteArray());
        require(name, listed.index(), measured, new Totals(bucket.getTotals().getObjects(), bytes));
        require(
            name, listed.index(), owner(meter.ownerOf(name)), owner(bucket.getConfig().getOwner()));
      }
    }
    held.forEach((deleted, measured) -> require(deleted, listed.index(), measured, Totals.NONE));
    page = null;
    lastName = through == null ? "" : through;
    if (through == null && hasAllTotals) {
      store.setChecked(closedBefore);
    }
  }

  /** The meter has been loaded again, and may stand beyond the page that is on its way. */
  void dropPage() {
    if (asked != null || page != null) {
      dueMs = Long.MIN_VALUE;
    }
    asked = null;
    page = null;
  }

  /** The meter has taken its totals from elsewhere, so the round begins again. */
  void restart() {
    dropPage();
    lastName = "";
    dueMs = Long.MIN_VALUE;
  }

  /** By bucket, from after {@link #lastName}. */
  private Map<String, Totals> heldUpTo(Meter meter, @Nullable String through) {
    Map<String, Totals> held = new HashMap<>();
    for (ViewRow row :
        meter.holdings(
            name ->
                name.compareTo(lastName) > 0
                    && (through == null || name.compareTo(through) <= 0))) {
      Totals totals = new Totals((Long) row.values().get(0), ViewRow.widen(row.values().get(1)));
      held.merge((String) row.key().getFirst(), totals, Totals::plus);
    }
    return held;
  }

  private static String owner(String name) {
    return name.isEmpty() ? "no owner" : "the owner " + name;
  }

  private static void require(String bucket, long index, Object measured, Object counted) {
    if (!measured.equals(counted)) {
      throw new Mismatch(bucket, index, measured, counted);
    }
  }
}
