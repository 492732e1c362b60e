package quarry.meta.ledgerview;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.Source;
import quarry.meta.ledgerview.audit.Verifier;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.ClockHistory;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.ScanPosition;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.UsageWriter;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

/**
 * A log, served in tiny pages by replicas that may lag, fail or have compacted it. One thread
 * drives it; any may call {@link #objectsAt}.
 */
final class FakeCluster implements Source {
  /** A live object. */
  record Item(String bucket, ObjectRecord record) {}

  /** A put, or with a negative size a delete. */
  record Op(String bucket, String key, long size, String storageClass) {
    static Op put(String key, long size) {
      return new Op("logs", key, size, "");
    }

    static Op delete(String key) {
      return put(key, -1);
    }
  }

  /** What a node kept of a log when it copied a checkpoint. */
  record Detached(FakeCluster log, long afterIndex, long lastIndex) {
    boolean serves(ReadChanges read, boolean isOldNode) {
      long after = read.getAfterIndex();
      return after >= afterIndex
          && after < lastIndex
          && (read.getAfterHash() == 0
              ? !isOldNode || read.getIncludeDetached()
              : read.getAfterHash() == log.hashes.get((int) after));
    }
  }

  /** 2027-01-01T00:00:00Z. */
  static final long START_MS = 1_798_761_600_000L;

  private static final int PAGE_ITEMS = 7;
  private static final List<String> BUCKETS = List.of("logs", "logs-2", "logs.3", "zoo");
  private static final List<String> SEGMENTS = List.of("a", "a\0b", "😀", "Ａ", "=x'\"", "");
  private static final List<String> OWNERS = List.of("", "acme", "a/b", "Ａ", "😀");
  private static final long[] SIZES = {0, 1, 1023, 1024, 4096, 5_000_000, Long.MAX_VALUE};

  /** One on a key that is often written, and one between keys. */
  private static final List<ByteString> SPLITS =
      List.of(ByteString.copyFromUtf8("logs-2\0k.gz"), ByteString.copyFromUtf8("m"));

  private final String clusterId;
  private final Random random;
  private final Random ownerRandom = new Random(1);
  private final List<ChangeEntry> log = new ArrayList<>(List.of(ChangeEntry.getDefaultInstance()));
  private final List<NavigableMap<ByteString, Item>> states = new CopyOnWriteArrayList<>();
  private final List<Runnable> undelivered = new ArrayList<>();
  private final List<Long> hashes = new ArrayList<>(List.of(0L));
  final Map<String, ByteString> settings = new TreeMap<>();
  private long compactedIndex;

  /** What the clients wrote, for a model to work from. */
  final List<BillModel.Written> writes = new CopyOnWriteArrayList<>();

  /** The time of the next entry, and how far each entry moves it on. */
  long clockMs = START_MS;

  long entryGapMs = 130;

  /** What the leader knows of the clocks. The next entry logs any change. */
  ClockHistory clocks = ClockHistory.in(_ -> null);

  /** What pins tell besides the log's state. */
  final Pin.Builder inPins = Pin.newBuilder();

  /** The longest billing period that a test uses, if it uses several. */
  volatile long otherLengthMs;

  /** 0 as at format level 1. */
  long historyId;

  /** Each answer comes from a replica that is up to this many entries behind. */
  int maxLag;

  /** The share of reads that fail. */
  double failures;

  /** The share of reads that reach a replica that has just installed a snapshot. */
  double freshInstalls;

  /** Without it, one replica's answer to a read of changes stands for that of all. */
  @Nullable RoutedReads client;

  @Nullable Detached detached;

  /** A node of 0.5.0 marks no page as detached, and gives one to no hash only on request. */
  boolean isDetachedOnOldNode;

  /** Whether readers are told as little of buckets' updates as those of release 0.3.0. */
  boolean hidesUpdates;

  /** Readers miss this bucket's changes, as those of 0.3.0 miss parts, and check no totals. */
  String hiddenBucket = "";

  /** Whether replies wait for {@link #deliver}. */
  boolean delayed;

  final List<Scan> scannedRanges = new ArrayList<>();
  int scansFromStart;
  int linearizableReads;

  FakeCluster(String clusterId, Random random) {
    this.clusterId = clusterId;
    this.random = random;
    states.add(new TreeMap<>(ByteString.unsignedLexicographicalComparator()));
  }

  long head() {
    return states.size() - 1L;
  }

  NavigableMap<ByteString, Item> objectsAt(long index) {
    return states.get((int) index);
  }

  void compact() {
    compactedIndex = head();
  }

  /** A node returns whose log has the entries after this index. */
  void regain(long afterIndex) {
    compactedIndex = afterIndex;
  }

  /** Appends one entry. */
  void write(Op... ops) {
    write(Map.of(), ops);
  }

  /** The same, but it first gives some buckets an owner, which may be empty. */
  void write(Map<String, String> newOwners, Op... ops) {
    NavigableMap<ByteString, Item> objects = new TreeMap<>(objectsAt(head()));
    ChangeEntry.Builder entry = ChangeEntry.newBuilder().setIndex(head() + 1).setTimeMs(clockMs);
    if (clockMs < log.getLast().getTimeMs()) {
      TimeReset reset = new TimeReset(log.getLast().getTimeMs(), clockMs);
      settings.put(TimeReset.nameOf(settings.size() + 1), reset.value());
    }
    ByteString doubts = clocks.settings().getOrDefault(ClockDoubt.SETTING, ByteString.EMPTY);
    if (!doubts.equals(settings.getOrDefault(ClockDoubt.SETTING, ByteString.EMPTY))) {
      settings.put(ClockDoubt.SETTING, doubts);
      entry.addSettingsBuilder().setName(ClockDoubt.SETTING).setValue(doubts);
    }
    writes.add(new BillModel.Written(entry.getIndex(), clockMs, newOwners, List.of(ops)));
    Map<String, String> owners = ownersAt(head());
    newOwners.forEach(
        (bucket, owner) ->
            entry
                .addChangesBuilder()
                .setKind(Change.Kind.BUCKET_UPDATED)
                .setBucket(bucket)
                .setConfigBefore(
                    BucketConfig.newBuilder().setOwner(owners.getOrDefault(bucket, "")))
                .setConfigAfter(BucketConfig.newBuilder().setOwner(owner)));
    clockMs += entryGapMs;
    for (Op op : ops) {
      ByteString key = ByteString.copyFromUtf8(op.key);
      ByteString position = ScanPosition.of(op.bucket, key);
      Change.Builder change = Change.newBuilder().setBucket(op.bucket).setKey(key);
      Item before = objects.remove(position);
      if (before != null) {
        change.setBefore(before.record.toBuilder().clearKey());
      }
      if (op.size >= 0) {
        ObjectRecord.Builder after =
            ObjectRecord.newBuilder()
                .setSize(op.size)
                .setEtag("e" + entry.getIndex())
                .setStorageClass(op.storageClass)
                .setModifiedMs(entry.getIndex() * 10)
                .setVersion(entry.getIndex());
        change.setAfter(after.build());
        objects.put(position, new Item(op.bucket, after.setKey(key).build()));
      }
      entry.addChanges(change);
    }
    hashes.add(31 * hashes.getLast() + entry.build().hashCode());
    log.add(entry.setHash(hashes.getLast()).build());
    states.add(objects);
  }

  /** Appends an entry with no time, as a new leader does. Readers see only its index. */
  void elect() {
    hashes.add(31 * hashes.getLast() + 1);
    log.add(ChangeEntry.getDefaultInstance());
    states.add(objectsAt(head()));
  }

  /** Appends entries of up to four awkward keys. Some entries change nothing. */
  void writeRandom(int entries) {
    for (int i = 0; i < entries; i++) {
      Op[] ops = new Op[random.nextInt(5)];
      for (int j = 0; j < ops.length; j++) {
        String key =
            random.nextBoolean() ? "k.gz" : pick(SEGMENTS) + "/" + pick(List.of("", "x/y"));
        long size = random.nextInt(3) == 0 ? -1 : SIZES[random.nextInt(SIZES.length)];
        ops[j] = new Op(pick(BUCKETS), key, size, pick(List.of("", "", "GLACIER")));
      }
      boolean passesOn = ops.length > 0 && ownerRandom.nextInt(6) == 0;
      String owner = OWNERS.get(ownerRandom.nextInt(OWNERS.size()));
      write(passesOn ? Map.of(ops[0].bucket, owner) : Map.of(), ops);
    }
  }

  NavigableMap<String, String> ownersAt(long index) {
    NavigableMap<String, String> owners = new TreeMap<>();
    writes.stream().filter(entry -> entry.index() <= index).forEach(e -> owners.putAll(e.owners()));
    return owners;
  }

  /** Two a page, and only those that hold an object or have had an owner. */
  private BucketPage bucketsAfter(long index, String name) {
    NavigableMap<String, String> owners = ownersAt(index);
    Collection<Item> items = objectsAt(index).values();
    items.forEach(item -> owners.putIfAbsent(item.bucket, ""));
    owners.putIfAbsent(hiddenBucket, "");
    Map<String, String> rest = owners.tailMap(name, false);
    BucketPage.Builder page = BucketPage.newBuilder();
    for (String bucket : rest.keySet().stream().limit(2).toList()) {
      List<BigInteger> sizes =
          items.stream()
              .filter(item -> item.bucket.equals(bucket))
              .map(item -> BigInteger.valueOf(item.record.getSize()))
              .toList();
      BucketRecord.Builder record =
          page.addBucketsBuilder()
              .setName(bucket)
              .setConfig(BucketConfig.newBuilder().setOwner(owners.getOrDefault(bucket, "")));
      if (!hidesUpdates && hiddenBucket.isEmpty()) {
        BigInteger bytes = sizes.stream().reduce(BigInteger.ZERO, BigInteger::add);
        record
            .getTotalsBuilder()
            .setObjects(sizes.size())
            .setBytes(ByteString.copyFrom(bytes.toByteArray()));
      }
    }
    return page.setTruncated(rest.size() > 2).build();
  }

  /** Completes about half of the replies that are on their way. */
  void deliver() {
    List<Runnable> due = undelivered.stream().filter(_ -> random.nextBoolean()).toList();
    undelivered.removeAll(due);
    due.forEach(Runnable::run);
  }

  Verifier.PinnedScan pin(Runnable beforeEachPage) {
    long index = head();
    return new Verifier.PinnedScan(
        index,
        from -> {
          beforeEachPage.run();
          return CompletableFuture.completedFuture(
              page(index, Scan.newBuilder().setFrom(from).build()));
        });
  }

  @Override
  public String clusterId() {
    return clusterId;
  }

  @Override
  public CompletableFuture<Reply> send(Request request) {
    if (!delayed) {
      return CompletableFuture.completedFuture(answer(request));
    }
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    undelivered.add(() -> reply.complete(answer(request)));
    return reply;
  }

  private Reply answer(Request request) {
    if (!request.getClusterId().equals(clusterId)) {
      return Replies.error(ErrorCode.WRONG_CLUSTER, "another cluster");
    }
    // A node waits for this index before it looks at the cursor, or up to 0.2.0 at the history.
    if (request.getMinIndex() > head()) {
      return Replies.unavailable("minIndex is beyond the log");
    }
    if (request.getHistoryId() != 0 && request.getHistoryId() != historyId) {
      return Replies.error(ErrorCode.WRONG_CLUSTER, "another history");
    }
    if (request.getReadChanges().getAfterIndex() > head()) {
      return Replies.error(ErrorCode.CURSOR_AHEAD, "beyond the log");
    }
    if (random.nextDouble() < failures) {
      return Replies.unavailable("the listener died");
    }
    if (!request.hasMaxStalenessMs()) {
      linearizableReads++;
      return Replies.ok(head());
    }
    long seen = Math.max(request.getMinIndex(), request.getReadChanges().getAfterIndex());
    long applied = Math.max(seen, head() - random.nextInt(maxLag + 1));
    if (request.hasReadIndex()) {
      return Replies.ok(applied);
    }
    if (request.hasOpenPin()) {
      // A pin of one range asks only for the settings or the count.
      scansFromStart += request.getOpenPin().getRanges() > 1 ? 1 : 0;
      return Replies.ok(
          applied,
          Pin.newBuilder()
              .addAllSplits(SPLITS)
              .putAllSettings(settings)
              .setEstimatedObjects(states.get((int) applied).size())
              .setCursor(cursor(applied))
              .setTimeMs(log.get((int) applied).getTimeMs())
              .mergeFrom(inPins.build())
              .build());
    }
    if (request.hasListBuckets()) {
      return Replies.ok(applied, bucketsAfter(applied, request.getListBuckets().getStartAfter()));
    }
    if (request.hasScan()) {
      scannedRanges.add(request.getScan());
      return Replies.ok(applied, page(applied, request.getScan()));
    }
    Supplier<Reply> replica = () -> changes(applied, request.getReadChanges());
    return client == null ? replica.get() : client.read(request, replica);
  }

  private LogCursor cursor(long index) {
    return LogCursor.newBuilder().setHistoryId(historyId).setHash(hashes.get((int) index)).build();
  }

  private Reply changes(long applied, ReadChanges read) {
    long after = read.getAfterIndex();
    if (after < compactedIndex && detached != null && detached.serves(read, isDetachedOnOldNode)) {
      long last = Math.min(detached.lastIndex, after + PAGE_ITEMS);
      return Replies.ok(Math.max(applied, last), detached.log.changePage(after, last)).toBuilder()
          .setDetached(!isDetachedOnOldNode)
          .build();
    }
    if (after < (random.nextDouble() < freshInstalls ? applied : compactedIndex)) {
      return Replies.error(ErrorCode.CURSOR_COMPACTED, "compacted");
    }
    if (read.getAfterHash() != 0 && read.getAfterHash() != hashes.get((int) after)) {
      return Replies.error(
          read.getIncludeDetached() ? ErrorCode.CURSOR_COMPACTED : ErrorCode.WRONG_CLUSTER,
          "another log");
    }
    long last = Math.min(applied, after + 1 + random.nextInt(PAGE_ITEMS));
    return Replies.ok(applied, changePage(after, last));
  }

  ChangePage changePage(long after, long last) {
    ChangePage.Builder page = ChangePage.newBuilder().setLastIndex(last).setCursor(cursor(last));
    for (ChangeEntry entry : log.subList((int) after + 1, (int) last + 1)) {
      if (entry.getChangesCount() > 0) {
        page.addEntries(asShown(entry));
      } else if (entry.getIndex() > 0) {
        page.addTimeEntries(entry);
      }
    }
    return page.build();
  }

  private ChangeEntry asShown(ChangeEntry entry) {
    List<Change> rest =
        entry.getChangesList().stream()
            .filter(change -> !hidesUpdates || change.getKind() != Change.Kind.BUCKET_UPDATED)
            .filter(change -> !change.getBucket().equals(hiddenBucket))
            .toList();
    return entry.toBuilder().clearChanges().addAllChanges(rest).build();
  }

  private ScanPage page(long index, Scan range) {
    ScanPage.Builder page = ScanPage.newBuilder();
    Map<ByteString, Item> objects =
        range.getTo().isEmpty()
            ? objectsAt(index).tailMap(range.getFrom())
            : objectsAt(index).subMap(range.getFrom(), range.getTo());
    UsageWriter usage = new UsageWriter();
    for (Map.Entry<ByteString, Item> each : objects.entrySet()) {
      if (page.getBucketsCount() == PAGE_ITEMS) {
        page.setNext(each.getKey());
        break;
      }
      Item item = each.getValue();
      byte[] position = each.getKey().toByteArray();
      usage.add(
          position, 0, position.length, item.record.getSize(), StorageClasses.of(item.record));
      page.addBuckets(BucketObjects.newBuilder().setBucket(item.bucket).addObjects(item.record));
    }
    return (range.getUsageOnly() ? page.clearBuckets().setUsage(usage.finish()) : page).build();
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
