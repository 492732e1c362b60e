package quarry.meta.protocol;

import static quarry.meta.protocol.FieldRules.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Operation.Kind;
import quarry.meta.protocol.Operation.Queue;
import quarry.meta.protocol.Operation.Scope;
import quarry.meta.protocol.ranges.RangeMap;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ListUploads;
import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.ReadTombstones;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Request.OperationCase;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.StatBucket;
import quarry.meta.protocol.wire.StatMany;
import quarry.meta.protocol.wire.StatVersion;
import quarry.meta.protocol.wire.Summarize;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

/**
 * The table of operations. Validation, rights, budgets, queues and the client's routing all read
 * it, so a new operation needs one row here, and does not compile without it.
 */
public final class Operations {
  /** Encoded, with the longest name. */
  private static final int BUCKET_RECORD_BYTES = 80;

  private static final int DETAILED_BUCKET_BYTES = BUCKET_RECORD_BYTES + Limits.OWNER_BYTES + 112;
  private static final int SETTINGS_BYTES =
      Limits.BUCKET_SETTINGS_BYTES + 12 * Limits.BUCKET_SETTINGS;

  /** The framing of metadata is rarely large, and is left to the budget's own margin. */
  private static final int STAT_BYTES = Limits.FULL_RECORD_BYTES - Limits.METADATA_FRAMING_BYTES;

  /** With no delimiter, a listing that asks for more than this is likely to get it. */
  private static final int MAX_SHORT_KEYS = 200;

  private static final int PART_BYTES = Limits.LOCATION_BYTES + Limits.ETAG_BYTES + 48;
  private static final int POSITION_BYTES = Limits.BUCKET_BYTES + Limits.KEY_BYTES + 8;

  /** The storage classes, and 128 KiB for the filter of removed buckets and the time's resets. */
  private static final int PIN_SETTINGS_BYTES =
      Limits.STORAGE_CLASSES * (Limits.STORAGE_CLASS_BYTES + 32) + (128 << 10);

  private static final int TOMBSTONE_BYTES = 32;
  private static final int STATS_PER_LIST = 8;
  private static final int LISTED_KEYS_PER_STAT = 8;

  /**
   * Rows are made when first used, since all their lambdas would delay a new JVM's first call. They
   * are immutable, so threads may race to make one.
   */
  private static final @Nullable Operation<?>[] TABLE =
      new Operation<?>[OperationCase.values().length];

  /** In a class of their own, so that they too are made when first used. */
  private static final class SlowForms {
    /** It may read many keys for each that it lists, so it waits among the scans. */
    static final Operation<?> FILTERED_LIST = listing(Queue.SCANS).build();

    /** Its totals may take a pass over the recent writes. */
    static final Operation<?> DETAILED_BUCKET =
        read(Request::getStatBucket, Queue.LISTS)
            .bucket(StatBucket::getBucket)
            .replyBytes(stat -> DETAILED_BUCKET_BYTES + SETTINGS_BYTES)
            .build();

    /** Its splits take many reads of the store. */
    static final Operation<?> PIN_OF_PREFIX = pinOpening(Queue.SCANS).build();
  }

  private Operations() {}

  @SuppressWarnings({"EnumOrdinal", "ProtocolBufferOrdinal"}) // Only a position in TABLE.
  public static Operation<?> of(Request request) {
    if (request.hasListObjects() && isFiltered(request.getListObjects())) {
      return SlowForms.FILTERED_LIST;
    } else if (request.hasOpenPin() && request.getOpenPin().hasBucket()) {
      return SlowForms.PIN_OF_PREFIX;
    } else if (request.hasStatBucket() && request.getStatBucket().getDetails()) {
      return SlowForms.DETAILED_BUCKET;
    }
    OperationCase asked = request.getOperationCase();
    Operation<?> operation = TABLE[asked.ordinal()];
    if (operation == null) {
      operation = row(asked).build();
      TABLE[asked.ordinal()] = operation;
    }
    return operation;
  }

  /** Whether a listing has a glob, a time or a range. */
  public static boolean isFiltered(ListObjects list) {
    return list.hasGlob()
        || list.getModifiedSinceMs() != 0
        || !list.getFrom().isEmpty()
        || !list.getTo().isEmpty();
  }

  static int workOfList(int pageKeys) {
    return STATS_PER_LIST + pageKeys / LISTED_KEYS_PER_STAT;
  }

  private static Operation.Builder<?> row(OperationCase operation) {
    return switch (operation) {
      case STAT ->
          read(Request::getStat, Queue.STATS)
              .quick()
              .bucket(Stat::getBucket)
              .rules(stat -> FieldRules.key("key", stat.getKey()));
      case STAT_MANY ->
          read(Request::getStatMany, Queue.LISTS)
              .quick()
              .bucket(StatMany::getBucket)
              .rules(stat -> checkKeys(stat.getKeysList()))
              .replyBytes(stat -> (long) stat.getKeysCount() * STAT_BYTES)
              .work(stat -> 1 + stat.getKeysCount());
      case READ_TOMBSTONES ->
          read(Request::getReadTombstones, Queue.LISTS)
              .bucket(ReadTombstones::getBucket)
              .rules(Operations::checkTombstoneKeys)
              .replyBytes(read -> (1L + read.getKeysCount()) * TOMBSTONE_BYTES);
      case STAT_BUCKET ->
          read(Request::getStatBucket, Queue.STATS).quick().bucket(StatBucket::getBucket);
      case LIST_OBJECTS ->
          listing(Queue.LISTS)
              .quick()
              .likelySmall(
                  list -> !list.getDelimiter().isEmpty() || Limits.pageKeys(list) <= MAX_SHORT_KEYS)
              .work(list -> workOfList(Limits.pageKeys(list)));
      case LIST_UPLOADS ->
          read(Request::getListUploads, Queue.LISTS)
              .bucket(ListUploads::getBucket)
              .pin(ListUploads::getPinId)
              .rules(UploadRules::list)
              .replyBytes(list -> Limits.FULL_PAGE_BYTES + 2L * Limits.FULL_RECORD_BYTES);
      case STAT_VERSION ->
          read(Request::getStatVersion, Queue.STATS)
              .bucket(StatVersion::getBucket)
              .pin(StatVersion::getPinId)
              .rules(VersionRules::stat)
              .replyBytes(stat -> Limits.FULL_RECORD_BYTES);
      case LIST_VERSIONS ->
          read(Request::getListVersions, Queue.LISTS)
              .bucket(ListVersions::getBucket)
              .pin(ListVersions::getPinId)
              .rules(VersionRules::list)
              .replyBytes(list -> pageBytes(Limits.pageVersions(list), list.getFullRecords()));
      case LIST_PARTS ->
          read(Request::getListParts, Queue.LISTS)
              .bucket(ListParts::getBucket)
              .pin(ListParts::getPinId)
              .rules(UploadRules::list)
              .replyBytes(
                  list -> Limits.FULL_RECORD_BYTES + (long) Limits.pageParts(list) * PART_BYTES);
      case SUMMARIZE ->
          read(Request::getSummarize, Queue.SCANS)
              .bucket(Summarize::getBucket)
              .pin(Summarize::getPinId)
              .rules(PrefixRules::summarize);
      case LIST_BUCKETS ->
          read(Request::getListBuckets, Queue.LISTS)
              .scope(Scope.CALLERS_BUCKETS)
              .pin(ListBuckets::getPinId)
              .rules(Operations::checkBucketListing)
              .replyBytes(
                  list ->
                      (long) Limits.pageBuckets(list)
                          * (list.getDetails() ? DETAILED_BUCKET_BYTES : BUCKET_RECORD_BYTES));
      case SCAN ->
          read(Request::getScan, Queue.SCANS)
              .scope(Scope.CALLERS_BUCKETS)
              .pin(Scan::getPinId)
              .rules(scan -> PrefixRules.positions(scan.getFrom(), scan.getTo()))
              .replyBytes(
                  scan ->
                      (long) Limits.scanPageBytes(scan.getMaxBytes()) + Limits.FULL_RECORD_BYTES);
      // It mostly waits, and few threads build its pages, so it reserves no memory.
      case READ_CHANGES ->
          read(Request::getReadChanges, Queue.CHANGES)
              .bucket(ReadChanges::getBucket)
              .scope(read -> read.getFullEntries() ? Scope.ALL_BUCKETS : Scope.CALLERS_BUCKETS)
              .rules(Operations::checkChanges);
      case READ_KEY_RANGES ->
          read(Request::getReadKeyRanges, Queue.SCANS)
              .scope(Scope.CALLERS_BUCKETS)
              .replyBytes(read -> RangeMap.MAX_BYTES + 16L * BucketPatterns.MAX_TOTAL_CHARS);
      case OPEN_PIN -> pinOpening(Queue.STATS);
      case CLOSE_PIN -> read(Request::getClosePin, Queue.STATS).scope(Scope.NO_BUCKET);
      case READ_INDEX -> read(Request::getReadIndex, Queue.STATS).quick().scope(Scope.NO_BUCKET);
      case GET_STATUS -> row(Kind.STATUS, Request::getGetStatus).scope(Scope.CALLERS_BUCKETS);
      case DISCOVER -> row(Kind.STATUS, Request::getDiscover).scope(Scope.NO_BUCKET);
      case WRITE ->
          row(Kind.WRITE, Request::getWrite)
              .bucket(Write::getBucket)
              .scope(Operations::scopeOf)
              .rules(WriteRules::write)
              .replyBytes(Operations::previousBytes);
      case ADMIN -> row(Kind.ADMIN, Request::getAdmin).rules(AdminRules::check);
      case BOOTSTRAP -> row(Kind.NODE_ADMIN, Request::getBootstrap);
      // Open to all, so that a newer caller is told what is wrong, and not that it lacks a right.
      case OPERATION_NOT_SET ->
          read(Function.identity(), Queue.STATS)
              .scope(Scope.NO_BUCKET)
              .rules(any -> require(false, "The request names no operation that this node knows"));
    };
  }

  private static <M extends Message> Operation.Builder<M> row(
      Kind kind, Function<Request, M> message) {
    return new Operation.Builder<>(kind, message);
  }

  private static <M extends Message> Operation.Builder<M> read(
      Function<Request, M> message, Queue queue) {
    return row(Kind.READ, message).queue(queue);
  }

  private static Operation.Builder<ListObjects> listing(Queue queue) {
    return read(Request::getListObjects, queue)
        .bucket(ListObjects::getBucket)
        .pin(ListObjects::getPinId)
        .rules(Operations::checkListing)
        .replyBytes(list -> pageBytes(Limits.pageKeys(list), list.getFullRecords()));
  }

  private static Operation.Builder<OpenPin> pinOpening(Queue queue) {
    return read(Request::getOpenPin, queue)
        .bucket(OpenPin::getBucket)
        .scope(Scope.CALLERS_BUCKETS)
        .rules(pin -> PrefixRules.prefix(pin.hasBucket(), pin.getBucket(), pin.getPrefix()))
        .replyBytes(Operations::pinBytes);
  }

  private static long pinBytes(OpenPin pin) {
    int most = pin.hasBucket() ? Limits.PREFIX_RANGES : Limits.SCAN_RANGES;
    long splits = Math.min(Integer.toUnsignedLong(pin.getRanges()), most);
    return PIN_SETTINGS_BYTES + (2 + splits) * POSITION_BYTES;
  }

  private static long previousBytes(Write write) {
    return write.getReturnPrevious()
        ? (long) Math.max(1, write.getBatch().getOpsCount()) * Limits.FULL_RECORD_BYTES
        : 0;
  }

  private static Scope scopeOf(Write write) {
    if (write.hasOpenSession() || write.hasCloseSession()) {
      return Scope.NO_BUCKET;
    }
    UpdateBucket update =
        write.hasCreateBucket() ? write.getCreateBucket().getInitial() : write.getUpdateBucket();
    return BucketRules.isForOperators(update) ? Scope.ALL_BUCKETS : Scope.ONE_BUCKET;
  }

  private static long pageBytes(long keys, boolean fullRecords) {
    return fullRecords
        ? Math.min(
            keys * Limits.FULL_RECORD_BYTES, Limits.FULL_PAGE_BYTES + 2L * Limits.FULL_RECORD_BYTES)
        : keys * Limits.LISTED_RECORD_BYTES;
  }

  private static void checkChanges(ReadChanges read) throws InvalidRequest {
    require(read.getAfterIndex() >= 0, "afterIndex must be from 0 to 2^63 - 1");
    PrefixRules.prefix(read.hasBucket(), read.getBucket(), read.getPrefix());
    require(!read.getFullEntries() || !read.hasBucket(), "Full entries cannot be filtered");
    FieldRules.time("sinceMs", read.getSinceMs());
    require(
        !read.hasSinceMs() || (read.getAfterIndex() == 0 && read.getAfterHash() == 0),
        "sinceMs takes the place of a cursor");
    require(read.hasSinceMs() || !read.getCursorOnly(), "cursorOnly needs sinceMs");
    require(!read.hasSinceMs() || !read.getIncludeDetached(), "includeDetached needs a cursor");
  }

  private static void checkTombstoneKeys(ReadTombstones read) throws InvalidRequest {
    if (read.getKeysCount() > 0) {
      checkKeys(read.getKeysList());
    }
  }

  private static void checkKeys(List<ByteString> keys) throws InvalidRequest {
    WriteRules.count("keys", keys.size());
    for (int i = 0; i < keys.size(); i++) {
      try {
        FieldRules.key("key", keys.get(i));
      } catch (InvalidRequest e) {
        throw e.within("keys[" + i + "]");
      }
    }
  }

  private static void checkListing(ListObjects list) throws InvalidRequest {
    FieldRules.bucket(list.getBucket());
    FieldRules.utf8("prefix", list.getPrefix(), Limits.LIST_TERM_BYTES);
    FieldRules.utf8("delimiter", list.getDelimiter(), Limits.LIST_TERM_BYTES);
    FieldRules.utf8("startAfter", list.getStartAfter(), Limits.LIST_TERM_BYTES);
    FieldRules.label("continuationToken", list.getContinuationToken(), Limits.TOKEN_BYTES);
    PrefixRules.filters(list);
  }

  private static void checkBucketListing(ListBuckets list) throws InvalidRequest {
    FieldRules.label("prefix", list.getPrefix(), Limits.LIST_TERM_BYTES);
    FieldRules.label("startAfter", list.getStartAfter(), Limits.LIST_TERM_BYTES);
  }
}
