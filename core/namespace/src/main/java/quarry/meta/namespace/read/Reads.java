package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.ReadIndex;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Answers read requests, each from one view. Any thread may call it, and may wait for the disk. */
public final class Reads {
  static final Reply CLOSED =
      Replies.unavailable("this node is stopping, replacing its data, or too busy to open a pin");
  private static final Reply PIN_LOST =
      Replies.error(
          ErrorCode.PIN_LOST, "the pin has expired, or this node does not hold it; start again");

  /**
   * A scan's page may end anywhere. It is built, parsed and sent while heavy entries are applied.
   */
  private static final int SCAN_PAGES_PER_REPLY = 8;

  private final AppliedState state;
  private final Pins pins;
  private final Tokens tokens;
  private final long maxReplyBytes;

  /** For the newest views. Its readers take turns, so that it only ever moves forward. */
  private final UnloggedTotals unlogged;

  public Reads(AppliedState state, Pins pins, Tokens tokens, long maxReplyBytes) {
    this.maxReplyBytes = maxReplyBytes;
    this.unlogged = new UnloggedTotals(maxReplyBytes);
    this.state = state;
    this.pins = pins;
    this.tokens = tokens;
  }

  public Reply read(Request request) {
    long pinId = Operations.of(request).pinId(request);
    if (pinId == 0 && UnloggedTotals.areWantedBy(request)) {
      synchronized (unlogged) {
        return read(request, 0);
      }
    }
    return read(request, pinId);
  }

  private Reply read(Request request, long pinId) {
    NamespaceView view = pinId == 0 ? newestView(request) : pins.acquire(pinId, request);
    if (view == null) {
      return pinId == 0 ? CLOSED : PIN_LOST;
    }
    try (view) {
      Reply refusal =
          pinId != 0 && Sweeps.maySweep(request) && !pins.allowsObjectModel(pinId)
              ? Sweeps.refusalOf(request, view.rows())
              : null;
      refusal = refusal != null ? refusal : Sweeps.refusalOfOldProgram(request, view.rows());
      return refusal != null ? refusal : new WorkerRead(view, state.rowCache()).run(plan(request));
    }
  }

  /** Returns the newest view, which the caller must close, or null once closed. */
  public @Nullable NamespaceView acquire() {
    return state.views().acquire();
  }

  Tokens tokens() {
    return tokens;
  }

  private @Nullable NamespaceView newestView(Request request) {
    return request.hasOpenPin() ? state.views().acquireLasting() : acquire();
  }

  /** The work that answers a request. One that is not quick may read the view's rows directly. */
  Read plan(Request request) {
    Read read = planOperation(request);
    return request.getRequireComplete()
        ? new CompleteBucketRead(read, Operations.of(request).bucket(request))
        : read;
  }

  private Read planOperation(Request request) {
    return switch (request.getOperationCase()) {
      case STAT -> new StatRead(request.getStat());
      case STAT_MANY -> new StatManyRead(request.getStatMany(), maxReplyBytes);
      case STAT_BUCKET -> new StatBucketRead(request.getStatBucket(), unlogged);
      case READ_TOMBSTONES -> new TombstonesRead(request.getReadTombstones());
      case LIST_OBJECTS ->
          Operations.isFiltered(request.getListObjects())
              ? new FilteredListRead(request, tokens)
              : new ListRead(request, tokens);
      case LIST_UPLOADS -> new UploadsRead(request.getListUploads(), tokens);
      case STAT_VERSION -> new StatVersionRead(request.getStatVersion());
      case LIST_VERSIONS -> new VersionsRead(request.getListVersions(), tokens);
      case LIST_PARTS -> new PartsRead(request.getListParts());
      case SUMMARIZE -> new SummaryRead(request.getSummarize(), tokens);
      case READ_KEY_RANGES -> new KeyRangesRead(request.getCallerBucketsList());
      case LIST_BUCKETS -> context -> listBuckets(context.view(), request);
      case SCAN -> context -> scan(context.view(), request);
      case OPEN_PIN -> new OpenPinRead(request, pins, state.store());
      case CLOSE_PIN ->
          context -> {
            pins.release(request.getClosePin().getPinId(), request);
            return Replies.ok(context.index());
          };
      case READ_INDEX -> context -> readIndex(context.view(), request.getReadIndex());
      default ->
          throw new IllegalArgumentException(
              "not a read of the store: " + request.getOperationCase());
    };
  }

  /** The namespace does not know its history, so the scheduler adds that to a birth token. */
  private static Reply readIndex(NamespaceView view, ReadIndex read) {
    long generation = AnswerClock.of(view.settings()).generation();
    return read.getBirthToken()
        ? Replies.ok(view.index(), BirthToken.newBuilder().setGeneration(generation).build())
        : Replies.ok(view.index());
  }

  /** Its rows are not held beside it, so it may be twice as long as other replies. */
  private Reply listBuckets(NamespaceView view, Request request) {
    ListBuckets list = request.getListBuckets();
    Supplier<Set<ByteString>> names =
        () -> Scans.bucketNames(view.rows(), list, request.getCallerBucketsList());
    Map<ByteString, Amount> totals = null;
    if (list.getDetails()) {
      totals =
          list.getPinId() == 0 ? unlogged.at(view, names) : UnloggedTotals.of(view, names.get());
    }
    ByteString page =
        Scans.buckets(view.rows(), list, totals, request.getCallerBucketsList(), 2 * maxReplyBytes);
    return page == null ? Replies.tooLarge() : ReadReplies.ok(view.index(), page);
  }

  private Reply scan(NamespaceView view, Request request) {
    Reply refusal = OtherRowScans.refusalOf(request, view.rows());
    if (refusal != null) {
      return refusal;
    }
    long maxBytes = maxReplyBytes / SCAN_PAGES_PER_REPLY;
    ByteString page =
        request.getScan().getOtherRows()
            ? OtherRowScans.page(view.rows(), request.getScan(), maxBytes)
            : Scans.objects(view, request.getScan(), request.getCallerBucketsList(), maxBytes);
    return ReadReplies.ok(view.index(), page);
  }
}
