package quarry.meta.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ClosePin;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

/**
 * The whole namespace at one log index, pinned on one node. Every listing and scan reflects exactly
 * that index. If the node restarts, or the snapshot goes unused or its node is away for its lease,
 * calls fail with PIN_LOST. Thread-safe.
 */
public final class Snapshot implements AutoCloseable {
  /**
   * A part of the namespace. Positions are opaque, ordered as unsigned bytes, and mean the same in
   * every snapshot of a cluster.
   *
   * @param from inclusive; empty is the start
   * @param to exclusive; empty is the end
   */
  public record Range(ByteString from, ByteString to) {}

  /** Closing is a courtesy, since the lease ends anyway. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  /** A rolling restart can take several pins from one long read. */
  private static final int MAX_PINS = 10;

  private static final String TOKEN_VERSION = "v1";

  private final Scope scope;
  private final Pin pin;
  private final PinLease lease;

  private Snapshot(Scope opener, Cursor cursor, String node, Pin pin) {
    // A token of release 0.6.0 or earlier does not say what its lease is.
    this.lease =
        new PinLease(
            pin.getLeaseMs() > 0 ? Duration.ofMillis(pin.getLeaseMs()) : Limits.MAX_PIN_LEASE);
    this.scope = opener.pinnedAt(cursor, node, this.lease);
    this.pin = pin;
  }

  /**
   * Reads from a snapshot that the caller never sees, so that losing its node is not the caller's
   * problem: the read starts again from a new one.
   */
  static <T> T readWhole(Scope scope, Supplier<Snapshot> open, Function<Snapshot, T> read) {
    for (int pins = 1; ; pins++) {
      Snapshot snapshot = open.get();
      try (snapshot) {
        return read.apply(snapshot);
      } catch (QuarryException e) {
        boolean isLost = e.code() == ErrorCode.PIN_LOST || e instanceof UnavailableException;
        if (!isLost || !scope.options().retry() || pins == MAX_PINS) {
          throw e;
        }
      }
    }
  }

  /** A lease of zero is the node's default. */
  static CompletableFuture<Snapshot> open(
      Scope scope, OpenPin.Builder request, int ranges, Duration lease) {
    if (ranges < 1) {
      throw new IllegalArgumentException("ranges must be at least 1: " + ranges);
    } else if (lease.isNegative()) {
      throw new IllegalArgumentException("a lease cannot be negative: " + lease);
    }
    int leaseMs = (int) Math.min(TimeUnit.MILLISECONDS.convert(lease), Integer.MAX_VALUE);
    return scope.read(
        scope
            .newRead()
            .setOpenPin(
                request
                    .setRanges(ranges)
                    .setLeaseMs(leaseMs)
                    .setObjectModel(scope.options().objectModel())),
        (reply, from) -> {
          Pin pin =
              Pin.newBuilder()
                  .mergeFrom(reply.getBody())
                  .setLeaseMs((int) Limits.pinLease(lease).toMillis())
                  .build();
          Cursor cursor = scope.cursorAt(pin.getCursor().toBuilder().setIndex(reply.getIndex()));
          return new Snapshot(scope, cursor, from, pin);
        });
  }

  /** Sends nothing. */
  static Snapshot parse(Scope scope, String token) {
    String[] parts = token.split(" ", 4);
    if (parts.length != 4 || !parts[0].equals(TOKEN_VERSION)) {
      throw new IllegalArgumentException("not a snapshot's token");
    }
    try {
      Pin pin = Pin.parseFrom(Base64.getDecoder().decode(parts[2]));
      Snapshot resumed = new Snapshot(scope, Cursor.parse(parts[3]), parts[1], pin);
      resumed.lease.onShared();
      return resumed;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("not a snapshot's token", e);
    }
  }

  /** For {@link Session#resumeSnapshot}, in this process or another. */
  public String token() {
    lease.onShared();
    String encoded = Base64.getEncoder().encodeToString(pin.toByteArray());
    return String.join(" ", TOKEN_VERSION, scope.options().node(), encoded, cursor().token());
  }

  public long index() {
    return cursor().index();
  }

  /** Where {@link Session#changesAfter} takes over from this snapshot. */
  public Cursor cursor() {
    return scope.origin();
  }

  /** The log's time at the snapshot; 0 if {@link #isLimited} and the node is older than 0.5.0. */
  public long timeMs() {
    return pin.getTimeMs();
  }

  /** The log's own count of objects; 0 if {@link #isLimited}. */
  public long estimatedObjects() {
    return pin.getEstimatedObjects();
  }

  /** The log's digest of the namespace, unless {@link #isLimited}. */
  public OptionalLong digest() {
    return pin.hasDigest() ? OptionalLong.of(pin.getDigest()) : OptionalLong.empty();
  }

  /** Whether this credential sees only some of the buckets. */
  public boolean isLimited() {
    return pin.getLimited();
  }

  /** The cluster's settings that belong to its data, for a backup to carry. */
  public Map<String, ByteString> settings() {
    return pin.getSettingsMap();
  }

  /**
   * The last reset of the log's time that release 0.2.0 made, as it stored it, or no bytes if it
   * made none. Absent if the node is older than 0.4.0, or if {@link #isLimited}.
   */
  public Optional<ByteString> oldReset() {
    return pin.hasOldReset() ? Optional.of(pin.getOldReset()) : Optional.empty();
  }

  /**
   * The span in which release 0.3.0 may have let a jump of the clocks pass, as the cluster stores
   * it. Absent if it stores none, if the node is older than 0.5.0, or if {@link #isLimited}.
   */
  public Optional<ByteString> unwatchedTime() {
    return pin.hasUnwatchedTime() ? Optional.of(pin.getUnwatchedTime()) : Optional.empty();
  }

  public ListPage list(ListQuery query) {
    return new Session(scope).list(query.pinned(pin.getPinId()));
  }

  /** Fetches one page without blocking, so that one thread can list several ranges at once. */
  public CompletableFuture<ListPage> listAsync(ListQuery query) {
    return new AsyncSession(scope).list(query.pinned(pin.getPinId()));
  }

  /** Adds up the objects under a prefix, reading this snapshot's ranges in parallel. */
  public Summary summarize(String bucket, String prefix) {
    return Summaries.pinned(scope, pin, bucket, prefix);
  }

  public Listing listAll(ListQuery query) {
    return new Listing(query, this::list);
  }

  /** Its listings of uploads and parts reflect this snapshot. */
  public Uploads uploads() {
    return new Uploads(scope, pin.getPinId());
  }

  /** Its reads of versions reflect this snapshot. */
  public Versions versions() {
    return new Versions(scope, pin.getPinId());
  }

  public List<BucketInfo> listBuckets(String prefix) {
    return Buckets.listPinned(scope, prefix, pin.getPinId());
  }

  /** As {@link #listBuckets}, with each bucket's id, owner, quotas and totals. */
  public List<BucketDetails> describeBuckets(String prefix) {
    return Buckets.describePinned(scope, prefix, pin.getPinId());
  }

  /**
   * Ranges of similar size that cover every object once, in order; or every object of the prefix
   * that the snapshot was opened for.
   */
  public List<Range> ranges() {
    List<Range> ranges = new ArrayList<>();
    ByteString from = pin.getFrom();
    for (ByteString split : pin.getSplitsList()) {
      ranges.add(new Range(from, split));
      from = split;
    }
    ranges.add(new Range(from, pin.getTo()));
    return List.copyOf(ranges);
  }

  /**
   * Walks a range's pages, blocking for each. Give each range a thread to scan in parallel.
   *
   * @param fullRecords whether to include locations, user metadata and inline bodies
   */
  public Iterable<ScanPage> scan(Range range, boolean fullRecords) {
    return pages(range, rest -> scanPage(rest, fullRecords));
  }

  /** The format level that {@link #scanOtherRows} gives rows of; 0 if there are none. */
  public int otherRowsLevel() {
    return pin.getOtherRowsLevel();
  }

  /** Walks the data that is neither buckets nor objects, for a backup to carry unread. */
  public Iterable<ScanPage> scanOtherRows() {
    return otherRowsLevel() == 0
        ? List.of()
        : pages(
            new Range(ByteString.EMPTY, ByteString.EMPTY),
            rest -> fetch(rest, Scan.newBuilder().setOtherRows(true)));
  }

  private Iterable<ScanPage> pages(
      Range range, Function<Range, CompletableFuture<ScanPage>> firstPage) {
    return () ->
        new Pages<ScanPage>(
            previous -> {
              Range rest = previous == null ? range : new Range(previous.getNext(), range.to());
              return scope.await(() -> firstPage.apply(rest));
            },
            page -> !page.getNext().isEmpty());
  }

  /** Fetches a range's first page without blocking. The rest begins at its {@code next}. */
  public CompletableFuture<ScanPage> scanPage(Range range, boolean fullRecords) {
    return fetch(range, Scan.newBuilder().setFullRecords(fullRecords));
  }

  private CompletableFuture<ScanPage> fetch(Range range, Scan.Builder scan) {
    scan.setPinId(pin.getPinId())
        .setFrom(range.from())
        .setTo(range.to())
        .setKnowsOtherRows(otherRowsLevel() > 0);
    return scope.call(
        scope.request().setScan(scan).setRequireComplete(scope.options().requireComplete()),
        (reply, from) -> ScanPage.parseFrom(reply.getBody()));
  }

  /** Releases the pin. Never fails. */
  @Override
  public void close() {
    CompletableFuture<?> closed =
        new AsyncSession(scope.withTimeout(CLOSE_TIMEOUT).withoutRetries())
            .send(
                scope
                    .request()
                    .setClosePin(ClosePin.newBuilder().setPinId(pin.getPinId()))
                    .build());
    if (!scope.lanes().isEventLoop()) {
      closed.join();
    }
  }
}
