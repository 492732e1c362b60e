package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.meta.backup.BackupSource;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryException;
import quarry.meta.namespace.Tally;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.UnwatchedTime;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.SettingChange;
import quarry.meta.protocol.wire.StoredRow;

/** A log that remembers the whole namespace at every index, and the clock that goes with it. */
final class ModelCluster implements LogSource, InstantSource {
  static final long START_MS = 1_800_000_000_000L;
  private static final int PAGE_ENTRIES = 5;
  private static final int RANGES = 3;
  private static final long IMPATIENT_MS = 3_000;

  /** Objects are one to a run, in key order. */
  record State(
      SortedMap<String, ByteString> settings,
      List<BucketRecord> buckets,
      List<BucketObjects> objects,
      List<StoredRow> otherRows) {
    static State of(BackupSource source) throws IOException {
      List<BucketObjects> objects = new ArrayList<>();
      source.scan(
          0, run -> run.getObjectsList().forEach(o -> objects.add(single(run.getBucket(), o))));
      List<StoredRow> otherRows = new ArrayList<>();
      source.scanOtherRows(otherRows::add);
      return new State(source.settings(), source.buckets(), objects, otherRows);
    }

    Tally tally() {
      Tally tally = new Tally();
      buckets.forEach(tally::add);
      objects.forEach(tally::add);
      otherRows.forEach(tally::add);
      return tally;
    }
  }

  final List<ChangeEntry> entries = new ArrayList<>();
  final List<Integer> scannedRanges = new ArrayList<>();

  /** How many pins at each index have not been released. */
  final Map<Long, Integer> openPins = new HashMap<>();

  long nowMs = START_MS;
  long logTimeMs = START_MS;

  /** How much of the wall clock's reading comes from its being set. */
  long steppedMs;

  long historyId = 7;
  long trimmedThrough;

  /** A node also has the entries between these, from before it copied a checkpoint. */
  long keptAfter;

  long keptThrough;

  /** That node says that those entries are detached, as one of 0.5.0 does not. */
  boolean marksKept;

  /** Its entries after this index are those of cloned voters. */
  long keptForksAfter = Long.MAX_VALUE;

  /** How many more entries leave the logs while a search waits for a node that is down. */
  long trimmedDuringRefusal;

  private boolean hasToldWhereLogsResume;

  boolean down;
  int renewals;

  /** How long a page of changes takes to arrive. */
  long pageMs;

  /** A scan of this range fails. */
  int failingRange = -1;

  /** Pins at lower indexes cannot be taken up again. */
  long pinsFrom;

  /** The node that holds the pins at lower indexes does not answer. */
  long silentBelow;

  /** The node that holds the pins at lower indexes has a damaged store. */
  long damagedBelow;

  /** Pins are served by release 0.2.0, which has no settings for resets of the time. */
  boolean pinsOmitResets;

  /** Pins are served by a release before 0.4.0, which does not tell the last reset of 0.2.0. */
  boolean pinsOmitOldReset;

  Optional<UnwatchedTime> unwatched = Optional.empty();

  private ByteString oldReset = ByteString.EMPTY;

  private final List<State> states = new ArrayList<>();
  private final SortedMap<String, ByteString> settings = new TreeMap<>();
  private final SortedMap<String, BucketRecord> buckets = new TreeMap<>();
  private final SortedMap<ByteString, BucketObjects> objects =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final SortedMap<String, StoredRow> otherRows = new TreeMap<>();
  private final Random random = new Random(1);
  private ChangeEntry.Builder draft = ChangeEntry.newBuilder();

  ModelCluster() {
    states.add(state());
    createBucket("logs").createBucket("logs-2").commit();
  }

  long monotonicMs() {
    return nowMs - steppedMs;
  }

  long index() {
    return entries.size();
  }

  State stateAt(long index) {
    return states.get((int) index);
  }

  /** Logs entries of every kind of change. */
  void churn(int count) {
    for (int i = 0; i < count; i++) {
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        String bucket = random.nextBoolean() ? "logs" : "logs-2";
        // These two sort one way as UTF-8, and the other as Java's strings.
        String key = List.of("a", "a/", "\uFFEE", "😀").get(random.nextInt(4)) + random.nextInt(3);
        switch (random.nextInt(8)) {
          case 0, 1 -> delete(bucket, key, "");
          case 2 -> toggleBucket("spare");
          case 3 -> toggleSetting("storage-class/COLD");
          default -> put(bucket, key);
        }
      }
      commit();
    }
  }

  ModelCluster createBucket(String name) {
    long createdMs = random.nextLong(1, 1000);
    buckets.put(name, BucketRecord.newBuilder().setName(name).setCreatedMs(createdMs).build());
    change(name).setKind(Change.Kind.BUCKET_CREATED).setCreatedMs(createdMs);
    return this;
  }

  ModelCluster toggleBucket(String name) {
    if (buckets.remove(name) == null) {
      return createBucket(name);
    }
    change(name).setKind(Change.Kind.BUCKET_DELETED);
    return this;
  }

  private void toggleSetting(String name) {
    SettingChange.Builder change = draft.addSettingsBuilder().setName(name);
    if (settings.remove(name) == null) {
      settings.put(name, ByteString.EMPTY);
      change.setValue(ByteString.EMPTY);
    }
  }

  ModelCluster put(String bucket, String key) {
    return put(bucket, key, ByteString.EMPTY);
  }

  ModelCluster put(String bucket, String key, ByteString attributes) {
    return put(bucket, key, attributes, "");
  }

  ModelCluster putAt(String bucket, String key, String location) {
    return put(bucket, key, ByteString.EMPTY, location);
  }

  private ModelCluster put(String bucket, String key, ByteString attributes, String location) {
    ByteString body = ByteString.copyFromUtf8("body " + random.nextInt());
    ObjectRecord record =
        ObjectRecord.newBuilder()
            .setSize(body.size())
            .setEtag("e")
            .setVersion(index() + 1)
            .setModifiedMs(logTimeMs)
            .setBody(body)
            .setAttributes(attributes)
            .setLocation(ByteString.copyFromUtf8(location))
            .build();
    ByteString name = ByteString.copyFromUtf8(key);
    objects.put(position(bucket, key), single(bucket, record.toBuilder().setKey(name).build()));
    change(bucket).setKey(name).setAfter(record);
    return this;
  }

  ModelCluster delete(String bucket, String key, String by) {
    if (objects.remove(position(bucket, key)) != null) {
      change(bucket).setKey(ByteString.copyFromUtf8(key)).setBy(by);
    }
    return this;
  }

  /** Writes a row of a kind that no tool knows. An empty value deletes it. */
  ModelCluster writeOther(String key, String value) {
    StoredRow row =
        StoredRow.newBuilder()
            .setKey(ByteString.copyFromUtf8(key))
            .setValue(ByteString.copyFromUtf8(value))
            .build();
    otherRows.compute(key, (_, _) -> value.isEmpty() ? null : row);
    draft.addOtherRows(row).setOtherRowsLevel(FormatLevel.NEWEST);
    return this;
  }

  ModelCluster rename(String bucket, String key, String to) {
    delete(bucket, key, "");
    draft.getChangesBuilder(draft.getChangesCount() - 1).setMovedTo(ByteString.copyFromUtf8(to));
    return put(bucket, to);
  }

  /** Ends an entry, a tenth of a second after the last. */
  long commit() {
    nowMs += 100;
    logTimeMs += 100;
    State state = state();
    states.add(state);
    draft.setIndex(index() + 1).setHash(31 * (index() + 1)).setTimeMs(logTimeMs);
    entries.add(
        draft.setObjects(state.tally().objects()).setDigest(state.tally().digest()).build());
    draft = ChangeEntry.newBuilder();
    return index();
  }

  ModelCluster set(String name, ByteString value) {
    settings.put(name, value);
    draft.addSettingsBuilder().setName(name).setValue(value);
    return this;
  }

  /** A node of 0.3.0 leaves a setting that it does not know out of its changes. */
  ModelCluster omitSettingsFromEntry() {
    draft.clearSettings();
    return this;
  }

  /** Logs a {@code reset-time}, which release 0.2.0 kept out of the settings of a base. */
  long resetTime(long backMs, boolean isRecorded) {
    TimeReset reset = new TimeReset(logTimeMs, logTimeMs - backMs + 100);
    if (isRecorded) {
      String name = TimeReset.nameOf(TimeReset.in(settings).size() + 1L);
      set(name, reset.value());
    } else {
      oldReset = reset.value();
    }
    logTimeMs -= backMs;
    return commit();
  }

  private Change.Builder change(String bucket) {
    return draft.addChangesBuilder().setBucket(bucket);
  }

  private State state() {
    return new State(
        new TreeMap<>(settings),
        List.copyOf(buckets.values()),
        List.copyOf(objects.values()),
        List.copyOf(otherRows.values()));
  }

  private static ByteString position(String bucket, String key) {
    return ByteString.copyFromUtf8(bucket + "\0" + key);
  }

  private static BucketObjects single(String bucket, ObjectRecord object) {
    return BucketObjects.newBuilder().setBucket(bucket).addObjects(object).build();
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(nowMs);
  }

  @Override
  public Pinned pin(Optional<String> token) {
    refuseIf(down, ErrorCode.UNAVAILABLE);
    long from = Math.max(pinsFrom, silentBelow);
    Optional<Long> held = token.map(Long::valueOf).filter(openPins::containsKey);
    if (held.isPresent() && held.get() >= from) {
      return pinAt(held.get());
    }
    openPins.merge(index(), 1, Integer::sum);
    return pinAt(index());
  }

  @Override
  public Optional<Pinned> renew(String token) {
    long index = Long.parseLong(token);
    renewals++;
    refuseIf(down || index < silentBelow, ErrorCode.UNAVAILABLE);
    return index < pinsFrom || !openPins.containsKey(index)
        ? Optional.empty()
        : Optional.of(pinAt(index));
  }

  private Pinned pinAt(long index) {
    ChangeEntry entry = entries.get((int) index - 1);
    return new Pinned(
        new Cursor("model", historyId, index, entry.getHash()),
        entry.getTimeMs(),
        pinsOmitResets || pinsOmitOldReset ? Optional.empty() : Optional.of(oldReset),
        unwatched,
        new Pin(index),
        () -> openPins.computeIfPresent(index, (_, count) -> count == 1 ? null : count - 1));
  }

  @Override
  public Page changesAfter(Cursor cursor, boolean patient) {
    nowMs += patient ? pageMs : Math.min(pageMs, IMPATIENT_MS);
    refuseIf(down || (!patient && pageMs > IMPATIENT_MS), ErrorCode.UNAVAILABLE);
    refuseIf(cursor.historyId() != historyId, ErrorCode.WRONG_CLUSTER);
    boolean mayLackHash = cursor.hash() == 0 && hasToldWhereLogsResume;
    boolean isKept = keptAfter <= cursor.index() && cursor.index() < keptThrough;
    boolean isOfClone =
        cursor.index() > keptForksAfter && cursor.hash() == keptHash(cursor.index());
    boolean isOfThisLog = cursor.hash() == 31 * cursor.index() || mayLackHash;
    hasToldWhereLogsResume |= isOfClone;
    isKept &= cursor.index() <= keptForksAfter || isOfClone || mayLackHash;
    refuseIf(
        isOfClone ? !isKept && cursor.index() >= trimmedThrough : !isOfThisLog,
        ErrorCode.WRONG_CLUSTER);
    if (cursor.index() < trimmedThrough && !isKept) {
      long resumes =
          keptAfter > cursor.index() ? Math.min(keptAfter, trimmedThrough) : trimmedThrough;
      trimmedThrough = Math.min(index(), trimmedThrough + trimmedDuringRefusal);
      hasToldWhereLogsResume = true;
      throw QuarryException.of(
          Replies.error(ErrorCode.CURSOR_COMPACTED, "").toBuilder()
              .setLogResumesAfter(resumes)
              .build());
    }
    long last = Math.min(isKept ? keptThrough : index(), cursor.index() + PAGE_ENTRIES);
    ChangePage.Builder page = ChangePage.newBuilder().setLastIndex(last);
    for (ChangeEntry entry : entries.subList((int) cursor.index(), (int) last)) {
      page.addEntries(
          isKept ? entry.toBuilder().setHash(keptHash(entry.getIndex())).build() : entry);
    }
    page.setCursor(
        LogCursor.newBuilder()
            .setHistoryId(historyId)
            .setIndex(last)
            .setHash(isKept ? keptHash(last) : 31 * last));
    return new Page(index(), page.build(), isKept && marksKept);
  }

  private long keptHash(long index) {
    return 31 * index + (index > keptForksAfter ? 1 : 0);
  }

  private static void refuseIf(boolean refused, ErrorCode code) {
    if (refused) {
      throw QuarryException.of(Replies.error(code, ""));
    }
  }

  private final class Pin implements BackupSource {
    private final long index;
    private final State state;

    Pin(long index) {
      this.index = index;
      this.state = stateAt(index);
    }

    @Override
    public Optional<String> token() {
      return Optional.of(Long.toString(index));
    }

    @Override
    public String clusterId() {
      return "model";
    }

    @Override
    public long index() {
      return index;
    }

    @Override
    public long loggedObjects() {
      return state.objects.size() + (index < damagedBelow ? 1L : 0L);
    }

    @Override
    public OptionalLong loggedDigest() {
      return OptionalLong.of(state.tally().digest());
    }

    @Override
    public SortedMap<String, ByteString> settings() {
      SortedMap<String, ByteString> served = new TreeMap<>(state.settings);
      served.keySet().removeIf(name -> pinsOmitResets && name.startsWith("time-reset/"));
      return served;
    }

    @Override
    public List<BucketRecord> buckets() {
      return state.buckets;
    }

    @Override
    public int otherRowsLevel() {
      return state.otherRows.isEmpty() ? 0 : FormatLevel.NEWEST;
    }

    @Override
    public void scanOtherRows(RowSink rows) throws IOException {
      for (StoredRow row : state.otherRows) {
        rows.accept(row);
      }
    }

    @Override
    public int ranges() {
      return RANGES;
    }

    @Override
    public void scan(int range, Runs runs) throws IOException {
      refuseIf(range == failingRange || index < silentBelow, ErrorCode.UNAVAILABLE);
      scannedRanges.add(range);
      int size = state.objects.size();
      for (int i = range * size / RANGES; i < (range + 1) * size / RANGES; i++) {
        runs.accept(state.objects.get(i));
      }
    }
  }
}
