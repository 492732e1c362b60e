package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.NumberedKeys;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RemovalWait;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.write.WithheldBlobs.Verdict;
import quarry.meta.protocol.Feature;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.WriteSource;

/**
 * Works out what one write does to shared blobs and parts. It goes by the rows that the write
 * changes, so no kind of write can forget to count. The counts commit with those rows, or not at
 * all.
 */
final class BlobCounts {
  /** What the write does to the holders of one location, or of one upload's parts. */
  private static final class Tally {
    long gained;
    int lastDrop;

    /** Known once the counts are written. */
    long holders;

    /** Likewise. The location had a count of zero. */
    boolean wasFreed;
  }

  private final List<Effect> changes;
  private final boolean isByTenant;
  private final boolean isByImport;
  private final WithheldBlobs withheld;
  private final DeferredFrees deferral;
  private final BucketAccounts accounts;
  private final Map<ByteString, Tally> locations = new LinkedHashMap<>();
  private final Map<Long, Tally> partSets = new LinkedHashMap<>();

  // Both by position among the write's changes.
  private final BitSet shared = new BitSet();
  private final Map<Integer, List<ByteString>> freed = new HashMap<>();

  /** The locations that cannot be announced yet, by the change that would have done so. */
  private final Map<Integer, List<ByteString>> unproven = new LinkedHashMap<>();

  /** The same for those that wait for the end of a migration. */
  private final Map<Integer, List<ByteString>> deferred = new LinkedHashMap<>();

  private int withheldBytes;

  /** The accounts must have admitted the changes. */
  BlobCounts(
      List<Effect> changes, BucketAccounts accounts, Request request, WithheldBlobs withheld) {
    this.changes = List.copyOf(changes);
    this.accounts = accounts;
    this.isByTenant = request.getCallerBucketsCount() > 0;
    this.isByImport = request.getWriteSource() == WriteSource.FROM_IMPORT;
    this.deferral = new DeferredFrees(request);
    this.withheld = withheld;
    tally();
  }

  /** Adds the new counts to the transaction. The other rows are read in the same round. */
  void count(Transaction txn, List<RowKey> otherRows) {
    write(txn, otherRows);
    unproven.forEach((change, blobs) -> withhold(change, blobs, RemovalWait.FOR_PROOF, txn));
    deferred.forEach((change, blobs) -> withhold(change, blobs, RemovalWait.FOR_MIGRATION, txn));
  }

  boolean gainsHolders(ByteString location) {
    Tally tally = locations.get(location);
    return tally != null && tally.gained > 0;
  }

  boolean hadNoHolder(ByteString location) {
    Tally tally = locations.get(location);
    return tally != null && tally.holders == tally.gained;
  }

  /** Whether a row from before format level 4 shows that the location was announced. */
  boolean wasFreed(ByteString location) {
    Tally tally = locations.get(location);
    return tally != null && tally.wasFreed;
  }

  /** Returns a bucket in which a counted blob or a set of parts loses a holder, or null. */
  @Nullable ByteString bucketThatDropsHolder() {
    return dropped().map(this::droppedFrom).findFirst().orElse(null);
  }

  private Stream<Tally> dropped() {
    return Stream.concat(locations.values().stream(), partSets.values().stream())
        .filter(tally -> tally.gained < 0);
  }

  boolean losesLastHolder(long uploadId) {
    Tally tally = partSets.get(uploadId);
    return tally != null && tally.holders == 0;
  }

  List<ByteString> freed() {
    return freed.values().stream().flatMap(List::stream).toList();
  }

  int withheldBytes() {
    return withheldBytes;
  }

  boolean isShared(int change) {
    return shared.get(change) || freed.containsKey(change);
  }

  List<ByteString> frees(int change) {
    return freed.getOrDefault(change, List.of());
  }

  int freedBytes() {
    return freed().stream().mapToInt(ByteString::size).sum();
  }

  /** Returns the position of the first change to a record that may share its blob, or -1. */
  int firstShared() {
    return shared.nextSetBit(0);
  }

  private void tally() {
    Set<ByteString> newlyMarked =
        changes.stream()
            .map(Effect::key)
            .filter(key -> key.kind() == RowKind.OBJECT_MODEL_MARK)
            .map(key -> Keys.bucketOf(key.bytes()))
            .collect(Collectors.toSet());
    for (int i = 0; i < changes.size(); i++) {
      RowKey key = changes.get(i).key();
      if (key.kind() == RowKind.PART) {
        tally(i, PartRows::countedLocation, locations);
      } else if (key.kind().codec() instanceof RowCodec.Holder codec) {
        BucketAccount account = accounts.of(key);
        if (account.isMarked || newlyMarked.contains(account.name)) {
          shared.set(i);
          tally(i, Records::uploadId, partSets);
        }
        if (account.countsBlobs) {
          tally(i, codec::location, locations);
        }
      }
    }
    locations.remove(ByteString.EMPTY);
    partSets.remove(0L);
    // A rename or a patch keeps its data, and so need not read any count.
    locations.values().removeIf(tally -> tally.gained == 0);
    partSets.values().removeIf(tally -> tally.gained == 0);
  }

  private <T> void tally(int position, Function<byte[], T> held, Map<T, Tally> tallies) {
    byte[] before = changes.get(position).before();
    byte[] after = changes.get(position).after();
    if (before != null) {
      Tally dropped = tallies.computeIfAbsent(held.apply(before), _ -> new Tally());
      dropped.gained--;
      dropped.lastDrop = position;
    }
    if (after != null) {
      tallies.computeIfAbsent(held.apply(after), _ -> new Tally()).gained++;
    }
  }

  /** Below zero a count was lost, and a leak is then the lesser harm. */
  private void write(Transaction txn, List<RowKey> otherRows) {
    List<RowKey> rows =
        new ArrayList<>(locations.keySet().stream().map(BlobRows::countKey).toList());
    partSets.forEach(
        (id, tally) -> {
          rows.add(PartRows.PartSet.key(id));
          if (tally.gained < 0) {
            rows.add(removalOf(RowKind.PART_REMOVAL, id, tally.lastDrop));
            rows.add(removalOf(RemovalWait.kindAt(txn.formatLevel()), id, tally.lastDrop));
          }
        });
    dropped()
        .map(this::droppedFrom)
        .distinct()
        .forEach(bucket -> rows.addAll(DeferredFrees.rows(bucket)));
    rows.addAll(otherRows);
    txn.load(rows);
    locations.forEach((location, tally) -> writeCount(location, tally, txn));
    partSets.forEach((id, tally) -> writePartSet(id, tally, txn));
  }

  private void writeCount(ByteString location, Tally tally, Transaction txn) {
    RowKey row = BlobRows.countKey(location);
    byte[] count = txn.get(row);
    long holders = BlobRows.decodeCount(count) + tally.gained;
    tally.holders = holders;
    tally.wasFreed = count != null && holders == tally.gained;
    boolean needsProof =
        (count == null || tally.wasFreed) ? isByTenant || isByImport : BlobRows.needsProof(count);
    if (holders > 0) {
      txn.put(row, BlobRows.encodeCount(holders, needsProof));
    } else if (holders == 0 && isGivenBack(tally)) {
      txn.delete(row);
    } else if (holders == 0 && deferral.defer(droppedFrom(tally), txn)) {
      txn.put(row, BlobRows.encodeCount(1, needsProof || isByTenant));
      deferred.computeIfAbsent(announcer(tally.lastDrop), _ -> new ArrayList<>()).add(location);
    } else if (holders == 0) {
      // A stored count from before 0.5.0 does not say who brought the location.
      Verdict verdict = needsProof || isByTenant ? withheld.verdictOn(location) : Verdict.FREE;
      if (verdict == Verdict.UNKNOWN) {
        txn.put(row, BlobRows.encodeCount(1, true));
      } else if (!needsProof && !isByTenant && !Feature.BLOB_GUARD.isOnAt(txn.formatLevel())) {
        // Puts need no token yet, so only a lasting row can stop a late one. No quota counts it.
        txn.put(row, BlobRows.encodeCount(0, false));
      } else {
        txn.delete(row);
      }
      announce(location, announcer(tally.lastDrop), verdict);
    }
  }

  /** Whether the last holder was a part of an import's put, whose blob the old store still has. */
  private boolean isGivenBack(Tally tally) {
    if (changes.get(tally.lastDrop).key().kind() != RowKind.PART) {
      return false;
    }
    Effect shown = changes.get(announcer(tally.lastDrop));
    byte[] removal = shown.key().kind() == RowKind.PART_REMOVAL ? shown.before() : null;
    return isByImport || (removal != null && PartRows.Removal.decode(removal).isOfBorrowed());
  }

  private void announce(ByteString location, int change, Verdict verdict) {
    switch (verdict) {
      case FREE -> freed.computeIfAbsent(change, _ -> new ArrayList<>()).add(location);
      case UNKNOWN -> unproven.computeIfAbsent(change, _ -> new ArrayList<>()).add(location);
      case HELD -> {} // The other bucket's collector frees it, when its record there goes.
    }
  }

  /**
   * Keeps the blobs in parts of no object, which are announced as they are removed. That happens
   * under the change's key, since a collector may follow only a prefix.
   */
  private void withhold(int change, List<ByteString> blobs, RemovalWait wait, Transaction txn) {
    long id = txn.newVersion();
    int number = 0;
    for (ByteString location : blobs) {
      RowKey row = PartRows.key(id, ++number);
      byte[] part =
          PartRows.encode(Part.newBuilder().setNumber(number).setLocation(location).build(), true);
      txn.insert(row, part);
      withheldBytes += row.bytes().length + part.length;
    }
    RowKey removal = removalOf(RemovalWait.kindAt(txn.formatLevel()), id, change);
    txn.insert(removal, wait.valueIn(removal));
  }

  private void writePartSet(long id, Tally tally, Transaction txn) {
    RowKey row = PartRows.PartSet.key(id);
    PartRows.PartSet parts = PartRows.PartSet.decode(txn.get(row));
    long holders = parts.holders() + tally.gained;
    tally.holders = holders;
    if (holders > 0) {
      txn.put(row, new PartRows.PartSet(holders, parts.used()).encode());
    } else if (holders == 0) {
      txn.delete(row);
      boolean waits =
          accounts.of(changes.get(tally.lastDrop).key()).countsBlobs
              && deferral.defer(droppedFrom(tally), txn);
      RowKind kind = waits ? RemovalWait.kindAt(txn.formatLevel()) : RowKind.PART_REMOVAL;
      RowKey removal = removalOf(kind, id, tally.lastDrop);
      txn.put(
          removal, waits ? RemovalWait.FOR_MIGRATION.valueIn(removal) : PartRows.Removal.ofAll());
    }
  }

  private ByteString droppedFrom(Tally tally) {
    return Keys.bucketOf(changes.get(announcer(tally.lastDrop)).key().bytes());
  }

  private RowKey removalOf(RowKind kind, long id, int change) {
    byte[] row = changes.get(change).key().bytes();
    ByteString key =
        RowKind.of(row) == RowKind.OBJECT
            ? ByteString.copyFrom(row).substring(Keys.nameOffset(row, row.length))
            : NumberedKeys.keyOf(row);
    return UploadRows.removalKey(kind, Keys.bucketOf(row), key, id);
  }

  /**
   * The stream shows no part, so a write that drops one must go on to change a row that it shows.
   */
  private int announcer(int drop) {
    int position = drop;
    while (!(changes.get(position).key().kind().codec() instanceof RowCodec.Streamed)) {
      position++;
    }
    return position;
  }
}
