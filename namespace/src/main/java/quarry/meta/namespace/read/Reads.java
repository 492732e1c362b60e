package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.cache.PageCache;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.View;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.StatMany;
import quarry.meta.protocol.wire.StatResult;
import quarry.meta.protocol.wire.StatResults;

/** Answers read requests, each from one view. Any thread may call it, and may wait for the disk. */
public final class Reads {
  private static final Reply CLOSED =
      Replies.unavailable("this node is stopping, replacing its data, or too busy to open a pin");
  private static final Reply PIN_LOST =
      Replies.error(
          ErrorCode.PIN_LOST, "the pin has expired, or this node does not hold it; start again");

  private final AppliedState state;
  private final Pins pins;
  private final Tokens tokens;

  public Reads(AppliedState state, Pins pins, Tokens tokens) {
    this.state = state;
    this.pins = pins;
    this.tokens = tokens;
  }

  public Reply read(Request request) {
    long pinId = Pins.idIn(request);
    View view = pinId == 0 ? newestView(request) : pins.acquire(pinId);
    if (view == null) {
      return pinId == 0 ? CLOSED : PIN_LOST;
    }
    try (view) {
      return read(view, request);
    }
  }

  private @Nullable View newestView(Request request) {
    return request.hasOpenPin() ? state.acquireLasting() : state.views().acquire();
  }

  private Reply read(View view, Request request) {
    long index = view.index();
    return switch (request.getOperationCase()) {
      case STAT -> stat(view, request.getStat());
      case STAT_MANY -> statMany(view, request.getStatMany());
      case STAT_BUCKET -> statBucket(view, request.getStatBucket().getBucketBytes());
      case LIST_OBJECTS -> list(view, request.getListObjects());
      case LIST_BUCKETS ->
          Replies.ok(
              index,
              Scans.buckets(view.rows(), request.getListBuckets(), request.getCallerBucketsList()));
      case SCAN ->
          ReadReplies.ok(
              index, Scans.objects(view, request.getScan(), request.getCallerBucketsList()));
      case OPEN_PIN -> openPin(view, request.getOpenPin(), request.getCallerBucketsCount() > 0);
      case CLOSE_PIN -> {
        pins.release(request.getClosePin().getPinId());
        yield Replies.ok(index);
      }
      case READ_INDEX -> Replies.ok(index);
      default -> throw new IllegalArgumentException("not a read: " + request.getOperationCase());
    };
  }

  private Reply stat(View view, Stat request) {
    ByteString bucket = request.getBucketBytes();
    byte[] record = objectRow(view, bucket, request.getKey());
    return ReadReplies.stat(view.index(), record, () -> bucketRow(view, bucket) != null);
  }

  private Reply statMany(View view, StatMany request) {
    ByteString bucket = request.getBucketBytes();
    if (bucketRow(view, bucket) == null) {
      return ReadReplies.noSuchBucket(view.index());
    }
    ByteWriter out = new ByteWriter(80 * request.getKeysCount());
    for (ByteString key : request.getKeysList()) {
      int result = out.beginMessage(StatResults.RESULTS_FIELD_NUMBER);
      byte[] record = objectRow(view, bucket, key);
      if (record != null) {
        int start = out.beginMessage(StatResult.RECORD_FIELD_NUMBER);
        Records.writeFields(record, record.length, true, out);
        out.endMessage(start);
      }
      out.endMessage(result);
    }
    return ReadReplies.ok(view.index(), out.finish());
  }

  private Reply statBucket(View view, ByteString name) {
    byte[] row = bucketRow(view, name);
    return row == null
        ? ReadReplies.noSuchBucket(view.index())
        : Replies.ok(view.index(), Records.decodeBucket(name, row, row.length));
  }

  private Reply list(View view, ListObjects request) {
    ByteString startAfter = tokens.startAfter(request);
    if (startAfter == null) {
      return Replies.error(
          ErrorCode.INVALID_ARGUMENT,
          "the continuation token is damaged, or belongs to another cluster, bucket or pin");
    }
    Listing listing = new Listing(request, tokens);
    ByteString page =
        request.getPinId() == 0 && !view.isCopied(QuickReads.firstKey(request))
            ? throughCache(view, listing, startAfter)
            : listing.page(view.rows(), startAfter);
    return ReadReplies.page(
        view.index(), page, () -> bucketRow(view, request.getBucketBytes()) != null);
  }

  private ByteString throughCache(View view, Listing listing, ByteString startAfter) {
    PageCache.Query query = listing.query();
    byte[] cached = state.pageCache().get(query, view.index());
    if (cached != null) {
      return UnsafeByteOperations.unsafeWrap(cached);
    }
    boolean admitted = state.pageCache().prepareFill(query);
    ByteString page = listing.page(view.rows(), startAfter);
    if (admitted) {
      state.pageCache().fill(query, page, view.index());
    }
    return page;
  }

  private Reply openPin(View view, OpenPin request, boolean limited) {
    List<ByteString> splits = Scans.splits(state.store(), request.getRanges());
    long id =
        limited && pins.isHalfFull()
            ? 0
            : pins.open(view, Integer.toUnsignedLong(request.getLeaseMs()));
    if (id == 0) {
      return Replies.unavailable("this node already holds as many pins as it allows");
    }
    Pin.Builder pin = Pin.newBuilder().setPinId(id).setLimited(limited);
    // Splits are other buckets' keys, and the figures are about other buckets too.
    if (!limited) {
      Totals totals = view.position().totals();
      pin.addAllSplits(splits).setEstimatedObjects(totals.objects()).setDigest(totals.digest());
      pin.putAllSettings(state.settings().ofData());
    }
    return Replies.ok(view.index(), pin.build());
  }

  private byte @Nullable [] bucketRow(View view, ByteString name) {
    return state.get(view, new RowKey(Keys.bucket(name)));
  }

  private byte @Nullable [] objectRow(View view, ByteString bucket, ByteString name) {
    byte[] key = Keys.object(bucket, name);
    return view.isCopied(key) ? view.rows().get(key) : state.get(view, new RowKey(key));
  }
}
