package quarry.meta.namespace.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.cache.RowCache;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.ResetTime;
import quarry.meta.protocol.wire.Write;

/**
 * One write request, with the rows that its decision depends on. Any thread may make it, which does
 * all the work that depends on the request alone. Reading threads each fill some of the rows in,
 * and then tell the pipeline's thread.
 */
public final class PendingWrite {
  /** Reading this many old records would hold up the writes behind them. */
  public static final int MIN_BULK_KEYS = 32;

  /** What a single write usually holds besides its keys and its record: ids and conditions. */
  private static final int ENVELOPE_BYTES = 64;

  final Request request;

  /** If present, the request names only the caller, and this is what is decided. */
  final @Nullable SettingsEdit edit;

  /** The storage classes that it names, other than S3's. */
  final List<String> otherClasses = new ArrayList<>(0);

  private final int bytes;
  private final Write.KindCase kind;
  private Consumer<Reply> done;

  final List<BatchOp> ops;

  /** The bucket's key, then the objects' in the order of the operations; two for a rename. */
  final RowKey[] keys;

  /** For each operation that is a put: its record, with no version or time yet. */
  private final byte[] @Nullable [] records;

  /** Null for a row that is absent, or not yet {@link #resolved}. */
  private final byte[] @Nullable [] values;

  private final boolean[] resolved;

  /** How many of the values' bytes have been counted in {@link OldRecordBytes}. */
  long oldBytes;

  /** For deleting a bucket: whether its {@link ObjectSearch} found an object. */
  boolean hasObjects;

  /** Takes a validated write. */
  public PendingWrite(Request request, Consumer<Reply> done) {
    this(request, null, done);
  }

  /** Sets the log's time back to the voters' clocks. Its reply says what was done. */
  public static PendingWrite resetTime(Consumer<Reply> done) {
    return resetTime("", done);
  }

  /** The same, for a caller whose credential must still be valid when it is decided. */
  public static PendingWrite resetTime(String callerKeyId, Consumer<Reply> done) {
    Admin.Builder reset = Admin.newBuilder().setResetTime(ResetTime.getDefaultInstance());
    return new PendingWrite(
        Request.newBuilder().setCallerKeyId(callerKeyId).setAdmin(reset).build(), done);
  }

  /** Takes a change of settings. Its reply has no body. */
  public PendingWrite(SettingsEdit edit, Consumer<Reply> done) {
    this("", edit, done);
  }

  /** The same, for a caller whose credential must still be valid when it is decided. */
  public PendingWrite(String callerKeyId, SettingsEdit edit, Consumer<Reply> done) {
    this(Request.newBuilder().setCallerKeyId(callerKeyId).build(), edit, done);
  }

  private PendingWrite(Request request, @Nullable SettingsEdit edit, Consumer<Reply> done) {
    this.request = request;
    this.edit = edit;
    this.done = done;

    this.kind = request.getWrite().getKindCase();
    this.ops = Writes.operations(request.getWrite());
    this.keys = keysOf(request.getWrite());
    this.records = encodeRecords();
    this.bytes = isSingle() ? singleBytes() : request.getSerializedSize();
    this.values = new byte[keys.length][];
    this.resolved = new boolean[keys.length];
  }

  /** Returns where its reply goes. */
  public Consumer<Reply> done() {
    return done;
  }

  /** Adds something to do after the reply. Call it before the write is submitted. */
  public void whenAnswered(Runnable action) {
    done = done.andThen(_ -> action.run());
  }

  /** Returns about the size of the request. */
  public int bytes() {
    return bytes;
  }

  /** Returns whether it is a batch so large that other writes may pass it. */
  public boolean isBulk() {
    return weight() >= MIN_BULK_KEYS;
  }

  /** Returns whether it puts, deletes or renames one object, outside a batch. */
  public boolean isSingle() {
    return keys.length > 1 && kind != Write.KindCase.BATCH;
  }

  boolean deletesBucket() {
    return kind == Write.KindCase.DELETE_BUCKET;
  }

  boolean resetsTime() {
    return request.getAdmin().hasResetTime();
  }

  Write.KindCase kind() {
    return kind;
  }

  /** Returns the record that an operation puts. */
  byte[] record(int op, long version, long modifiedMs) {
    return Records.restamp(requireNonNull(records[op]), version, modifiedMs);
  }

  /** Returns the length of the record that an operation puts, or 0. */
  int recordBytes(int op) {
    byte[] record = records[op];
    return record == null ? 0 : record.length;
  }

  /** Returns what the store held for {@code keys[position]}. */
  byte @Nullable [] stored(int position) {
    return values[position];
  }

  /** Returns how many rows it may change; at least 1, so that every request has a weight. */
  public int weight() {
    return Math.max(1, keys.length - 1);
  }

  /**
   * Reads what the cache knows at {@code index}.
   *
   * @param previous has just done so at the same index, and is likely to name the same bucket
   */
  void readCached(RowCache cache, long index, @Nullable PendingWrite previous) {
    readCached(cache, index, takeBucketFrom(previous) ? 1 : 0, keys.length);
  }

  /**
   * Loads what deciding a single write reads, and returns nothing of meaning. Another core made
   * those objects, so each is a wait for memory, and in a tight loop the waits overlap.
   */
  long touch() {
    long sum = request.getWriteId().getSequence() + request.getWrite().getKindCase().getNumber();
    if (isSingle()) {
      byte[] record = records[0];
      sum += ops.getFirst().getPut().getIfVersion() + (record == null ? 0 : touch(record));
      sum += touch(keys[0].bytes()) + touch(keys[1].bytes());
      sum += values.length + resolved.length + otherClasses.size();
    }
    return sum;
  }

  private static int touch(byte[] bytes) {
    return bytes[bytes.length / 2] + bytes[bytes.length - 1];
  }

  /** Returns whether the cache had {@code keys[position]}. */
  boolean isRead(int position) {
    return resolved[position];
  }

  /** Reads the rows from one position up to another, and returns their size. */
  long readStored(RowCache cache, NamespaceView view, int from, int to) {
    if (isBulk()) {
      readTogether(cache, view, from, to);
    } else {
      for (int i = from; i < to; i++) {
        values[i] = resolved[i] ? values[i] : cache.load(view.rows(), view.index(), keys[i]);
      }
    }
    return storedBytes(from, to);
  }

  /** Keeps nothing in the cache, where a load would push out the rows that other writes need. */
  private void readTogether(RowCache cache, NamespaceView view, int from, int to) {
    cache.prefetch(Arrays.asList(keys).subList(from, to));
    readCached(cache, view.index(), from, to);
    int[] missing = IntStream.range(from, to).filter(i -> !resolved[i]).toArray();
    byte[] @Nullable [] stored =
        view.rows().getAll(Arrays.stream(missing).mapToObj(i -> keys[i].bytes()).toList());
    for (int i = 0; i < missing.length; i++) {
      values[missing[i]] = stored[i];
    }
  }

  /** Returns by how much its renames' sources are larger now than what it has read of them. */
  long unreadSourceBytes(PendingRows pending) {
    long sum = 0;
    // Only a rename has two keys.
    boolean renames = keys.length > 1 + ops.size();
    for (int op = 0, position = 1; renames && op < ops.size(); op++, position++) {
      if (ops.get(op).hasRename()) {
        byte[] source = pending.current(keys[position], values[position]);
        sum +=
            source == null ? 0 : Math.max(0, source.length - storedBytes(position, position + 1));
        position++;
      }
    }
    return sum;
  }

  long storedBytes(int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += values[i] == null ? 0 : values[i].length;
    }
    return sum;
  }

  byte[] objectPrefix() {
    return Keys.object(request.getWrite().getBucketBytes(), ByteString.EMPTY);
  }

  private void readCached(RowCache cache, long index, int from, int to) {
    for (int i = from; i < to; i++) {
      byte[] cached = cache.get(keys[i], index);
      resolved[i] = cached != null;
      values[i] = cached == null ? null : RowCache.valueOf(cached);
    }
  }

  private boolean takeBucketFrom(@Nullable PendingWrite other) {
    if (other == null || keys.length == 0 || other.keys.length == 0) {
      return false;
    }
    resolved[0] = other.resolved[0] && other.keys[0].equals(keys[0]);
    values[0] = resolved[0] ? other.values[0] : null;
    return resolved[0];
  }

  /** Asking the request would take longer than encoding its record. */
  private int singleBytes() {
    byte[] record = records[0];
    // The record may hold its etag packed.
    int etagBytes = ops.getFirst().getPut().getRecord().getEtag().length();
    int sum = ENVELOPE_BYTES + etagBytes + (record == null ? 0 : record.length);
    for (RowKey key : keys) {
      sum += key.bytes().length;
    }
    return sum;
  }

  private byte[] @Nullable [] encodeRecords() {
    byte[] @Nullable [] encoded = new byte[ops.size()][];
    for (int i = 0; i < encoded.length; i++) {
      encoded[i] = ops.get(i).hasPut() ? encode(ops.get(i).getPut().getRecord()) : null;
    }
    return encoded;
  }

  private byte[] encode(ObjectRecord record) {
    if (!StorageClasses.OF_S3.contains(StorageClasses.of(record))) {
      otherClasses.add(record.getStorageClass());
    }
    return Records.encode(record, 0, 0);
  }

  private RowKey[] keysOf(Write write) {
    if (ops.isEmpty() && !write.hasCreateBucket() && !write.hasDeleteBucket()) {
      return new RowKey[0];
    }
    ByteString bucket = write.getBucketBytes();
    List<RowKey> named = new ArrayList<>(1 + ops.size());
    named.add(new RowKey(Keys.bucket(bucket)));
    for (BatchOp op : ops) {
      if (op.hasRename()) {
        named.add(new RowKey(Keys.object(bucket, op.getRename().getKey())));
      }
      named.add(new RowKey(Keys.object(bucket, Writes.target(op))));
    }
    return named.toArray(new RowKey[named.size()]);
  }
}
