package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.cache.PageCache;
import quarry.meta.namespace.cache.RowCache;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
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

/** Answers read requests, each from one view. Any thread may call it. */
public final class Reads {
  private final AppliedState state;
  private final Pins pins;
  private final Tokens tokens;

  public Reads(AppliedState state, Pins pins, Tokens tokens) {
    this.state = state;
    this.pins = pins;
    this.tokens = tokens;
  }

  public Reply read(Request request) {
    long pinId = pinId(request);
    View view = pinId == 0 ? state.views().acquire() : pins.acquire(pinId);
    if (view == null) {
      return pinId == 0
          ? Replies.unavailable("this node is stopping or replacing its data")
          : Replies.error(
              ErrorCode.PIN_LOST,
              "the pin has expired, or this node does not hold it; start again");
    }
    try (view) {
      return read(view, request);
    }
  }

  /** Returns null unless the answer is in memory. */
  public @Nullable Reply readCached(Request request) {
    if (state.views().isClosed()) {
      return null;
    }
    long index = state.views().position().index();
    return switch (request.getOperationCase()) {
      case STAT -> cachedStat(index, request.getStat());
      case LIST_OBJECTS -> cachedList(index, request.getListObjects());
      case READ_INDEX -> Replies.ok(index);
      default -> null;
    };
  }

  private Reply read(View view, Request request) {
    long index = view.index();
    return switch (request.getOperationCase()) {
      case STAT -> stat(view, request.getStat());
      case STAT_MANY -> statMany(view, request.getStatMany());
      case STAT_BUCKET -> statBucket(view, request.getStatBucket().getBucketBytes());
      case LIST_OBJECTS -> list(view, request.getListObjects());
      case LIST_BUCKETS -> Replies.ok(index, Scans.buckets(view.rows(), request.getListBuckets()));
      case SCAN -> ok(index, Scans.objects(view, request.getScan()));
      case OPEN_PIN -> openPin(view, request.getOpenPin());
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
    byte[] record = state.get(view, objectKey(bucket, request.getKey()));
    return record == null
        ? missing(view.index(), bucketRow(view, bucket) != null)
        : ok(view.index(), Records.toWire(record));
  }

  private @Nullable Reply cachedStat(long index, Stat request) {
    ByteString bucket = request.getBucketBytes();
    byte[] cached = state.rowCache().get(objectKey(bucket, request.getKey()), index);
    if (cached == null) {
      return null;
    }
    byte[] record = RowCache.valueOf(cached);
    if (record != null) {
      return ok(index, Records.toWire(record));
    }
    return isBucketCached(index, bucket) ? missing(index, true) : null;
  }

  private @Nullable Reply cachedList(long index, ListObjects request) {
    byte[] page = request.getPinId() == 0 ? state.pageCache().get(query(request), index) : null;
    if (page == null || (page.length == 0 && !isBucketCached(index, request.getBucketBytes()))) {
      return null;
    }
    return ok(index, UnsafeByteOperations.unsafeWrap(page));
  }

  /** Returns true only if the cache knows that the bucket exists. */
  private boolean isBucketCached(long index, ByteString name) {
    byte[] cached = state.rowCache().get(new RowKey(Keys.bucket(name)), index);
    return cached != null && RowCache.valueOf(cached) != null;
  }

  private Reply statMany(View view, StatMany request) {
    ByteString bucket = request.getBucketBytes();
    if (bucketRow(view, bucket) == null) {
      return noSuchBucket(view.index());
    }
    ByteWriter out = new ByteWriter(80 * request.getKeysCount());
    for (ByteString key : request.getKeysList()) {
      int result = out.beginMessage(StatResults.RESULTS_FIELD_NUMBER);
      byte[] record = state.get(view, objectKey(bucket, key));
      if (record != null) {
        int start = out.beginMessage(StatResult.RECORD_FIELD_NUMBER);
        Records.writeFields(record, record.length, true, out);
        out.endMessage(start);
      }
      out.endMessage(result);
    }
    return ok(view.index(), out.finish());
  }

  private Reply statBucket(View view, ByteString name) {
    byte[] row = bucketRow(view, name);
    return row == null
        ? noSuchBucket(view.index())
        : Replies.ok(view.index(), Records.decodeBucket(name, row, row.length));
  }

  private Reply list(View view, ListObjects request) {
    ByteString startAfter = tokens.startAfter(request);
    if (startAfter == null) {
      return Replies.error(
          ErrorCode.INVALID_ARGUMENT,
          "the continuation token is damaged, or belongs to another cluster, bucket or pin");
    }
    ByteString page = page(view, request, startAfter);
    return page.isEmpty() && bucketRow(view, request.getBucketBytes()) == null
        ? noSuchBucket(view.index())
        : ok(view.index(), page);
  }

  private ByteString page(View view, ListObjects request, ByteString startAfter) {
    if (request.getPinId() != 0) {
      return new Listing(request, tokens).page(view.rows(), startAfter);
    }
    PageCache.Query query = query(request);
    byte[] cached = state.pageCache().get(query, view.index());
    if (cached != null) {
      return UnsafeByteOperations.unsafeWrap(cached);
    }
    state.pageCache().prepareFill(query);
    ByteString page = new Listing(request, tokens).page(view.rows(), startAfter);
    state.pageCache().fill(query, page, view.index());
    return page;
  }

  private static PageCache.Query query(ListObjects request) {
    return PageCache.Query.of(
        request.toByteArray(), Keys.object(request.getBucketBytes(), request.getPrefix()));
  }

  private Reply openPin(View view, OpenPin request) {
    List<ByteString> splits = Scans.splits(state.store(), request.getRanges());
    long id = pins.open(view, Integer.toUnsignedLong(request.getLeaseMs()));
    if (id == 0) {
      return Replies.unavailable("this node already holds " + Pins.MAX_PINS + " pins");
    }
    long objects = view.position().totals().objects();
    return Replies.ok(
        view.index(),
        Pin.newBuilder().setPinId(id).addAllSplits(splits).setEstimatedObjects(objects).build());
  }

  private byte @Nullable [] bucketRow(View view, ByteString name) {
    return state.get(view, new RowKey(Keys.bucket(name)));
  }

  private static RowKey objectKey(ByteString bucket, ByteString key) {
    return new RowKey(Keys.object(bucket, key));
  }

  private static long pinId(Request request) {
    return switch (request.getOperationCase()) {
      case LIST_OBJECTS -> request.getListObjects().getPinId();
      case LIST_BUCKETS -> request.getListBuckets().getPinId();
      case SCAN -> request.getScan().getPinId();
      default -> 0;
    };
  }

  private static Reply ok(long index, ByteString body) {
    return Reply.newBuilder().setIndex(index).setBody(body).build();
  }

  private static Reply missing(long index, boolean bucketExists) {
    return bucketExists
        ? Reply.newBuilder().setIndex(index).setError(ErrorCode.NO_SUCH_KEY).build()
        : noSuchBucket(index);
  }

  private static Reply noSuchBucket(long index) {
    return Reply.newBuilder()
        .setIndex(index)
        .setError(ErrorCode.NO_SUCH_BUCKET)
        .setMessage("the bucket does not exist")
        .build();
  }
}
