package quarry.meta.ledgerview.audit;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ChangeReader;
import quarry.meta.archive.Gap;
import quarry.meta.archive.Point;
import quarry.meta.archive.upgrade.ArchivedOwners;
import quarry.meta.backup.BackupFile;
import quarry.meta.client.ChangePages;
import quarry.meta.follow.History;
import quarry.meta.ledgerview.billing.BilledKinds;
import quarry.meta.ledgerview.billing.OwnerChange;
import quarry.meta.ledgerview.billing.UsageAtIndex;
import quarry.meta.ledgerview.mirror.RowChanges;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.ScanPage;

/**
 * Replays an archive's totals by bucket and class. What a bucket with an owner holds is counted a
 * second time, under a key that ends with the owner. For one thread.
 */
public final class ArchivedUsage implements Closeable {
  /** Objects and bytes, or either of them times milliseconds. */
  record Amounts(BigInteger objects, BigInteger bytes) {
    Amounts plus(Amounts other) {
      return new Amounts(objects.add(other.objects), bytes.add(other.bytes));
    }

    Amounts times(long factor) {
      BigInteger by = BigInteger.valueOf(factor);
      return new Amounts(objects.multiply(by), bytes.multiply(by));
    }
  }

  private final Archive archive;
  private final Map<List<Object>, Amounts> held = new HashMap<>();
  private final Map<String, String> owners = new HashMap<>();
  private final Set<Object> classes = new HashSet<>();
  private final Queue<ChangeEntry> entries = new ArrayDeque<>();
  private @Nullable ChangeReader reader;

  /** Of the last entry that is in the totals. */
  private long index;

  /** When they last changed, or the time that the log was reset to since; 0 if before the base. */
  private long timeMs;

  ArchivedUsage(Archive archive) {
    this.archive = archive;
  }

  /** The rows of {@code bucket_usage} at a base, and the owners. */
  public static UsageAtIndex at(Archive archive, Point base) throws IOException {
    Map<String, String> owners = new HashMap<>();
    RowChanges totals = new RowChanges(new BucketUsage());
    archive.readBase(
        base,
        new BackupFile.Visitor() {
          @Override
          public void bucketDetails(BucketRecord part) {
            if (!part.getConfig().getOwner().isEmpty()) {
              owners.put(part.getName(), part.getConfig().getOwner());
            }
          }

          @Override
          public void upload(BucketObjects upload) {
            totals.add(ScanPage.newBuilder().addUploads(upload).build());
          }

          @Override
          public void oldVersion(BucketObjects old) {
            totals.apply(
                Change.newBuilder()
                    .setKind(Change.Kind.OLD_VERSION)
                    .setBucket(old.getBucket())
                    .setAfter(old.getObjects(0))
                    .build());
          }

          @Override
          public void objects(BucketObjects run) {
            totals.add(ScanPage.newBuilder().addBuckets(run).build());
          }
        });
    History history = new History(archive.historyId(), base.hash());
    return new UsageAtIndex(base.index(), history, totals.drain(), owners);
  }

  Map<List<Object>, Amounts> held() {
    return held;
  }

  long timeMs() {
    return timeMs;
  }

  /** Goes to an index, and returns false if the archive does not tell what was stored there. */
  boolean moveTo(long target) throws IOException {
    Optional<Point> base = archive.baseFor(target);
    if (base.isPresent()) {
      if (reader == null || index > target || index < base.get().index()) {
        UsageAtIndex usage = at(archive, base.get());
        restart(base.get(), usage.rows(), requireNonNull(usage.owners()));
      }
    } else if (reachesFromTheBeginning(target)) {
      if (reader == null || index > target) {
        restart(new Point(0, 0, 0), List.of(), Map.of());
      }
    } else {
      return false;
    }
    for (ChangeEntry entry; (entry = peek()) != null && entry.getIndex() <= target; ) {
      take((_, _) -> {});
    }
    return true;
  }

  /** The next entry; null at the archive's end, or at a gap. */
  @Nullable ChangeEntry peek() throws IOException {
    for (ChangePage page; entries.isEmpty() && (page = requireNonNull(reader).next()) != null; ) {
      ArchivedOwners.requireChanges(page);
      entries.addAll(ChangePages.allEntries(page));
    }
    return entries.peek();
  }

  /**
   * Adds the entry that {@link #peek} returned to the totals, and shows each amount that it adds.
   */
  void take(BiConsumer<List<Object>, Amounts> onAdded) {
    ChangeEntry entry = entries.remove();
    for (Change change : entry.getChangesList()) {
      OwnerChange changed = OwnerChange.in(change);
      if (changed != null) {
        setOwner(change.getBucket(), changed.after(), onAdded);
      }
      if (change.hasBefore()) {
        add(change, change.getBefore(), -1, onAdded);
      }
      if (change.hasAfter()) {
        add(change, change.getAfter(), 1, onAdded);
      }
    }
    index = entry.getIndex();
    timeMs = entry.getChangesCount() > 0 ? entry.getTimeMs() : Math.min(timeMs, entry.getTimeMs());
  }

  private void add(
      Change change, ObjectRecord record, long sign, BiConsumer<List<Object>, Amounts> onAdded) {
    List<Object> key = List.of(change.getBucket(), StorageClasses.of(record));
    long objects = sign * BilledKinds.objectsPerRecord(change);
    Amounts added =
        new Amounts(BigInteger.valueOf(objects), BigInteger.valueOf(sign * record.getSize()));
    classes.add(key.getLast());
    add(key, added, onAdded);
    addToOwner(key, added, onAdded);
  }

  private void add(List<Object> key, Amounts added, BiConsumer<List<Object>, Amounts> onAdded) {
    held.merge(key, added, Amounts::plus);
    onAdded.accept(key, added);
  }

  private void addToOwner(
      List<Object> key, Amounts added, BiConsumer<List<Object>, Amounts> onAdded) {
    String owner = owners.getOrDefault((String) key.getFirst(), "");
    if (!owner.isEmpty()) {
      add(List.of(key.getFirst(), key.getLast(), owner), added, onAdded);
    }
  }

  private void setOwner(String bucket, String owner, BiConsumer<List<Object>, Amounts> onAdded) {
    addBucketToOwner(bucket, -1, onAdded);
    owners.put(bucket, owner);
    addBucketToOwner(bucket, 1, onAdded);
  }

  private void addBucketToOwner(
      String bucket, long sign, BiConsumer<List<Object>, Amounts> onAdded) {
    for (Object storageClass : classes) {
      List<Object> key = List.of(bucket, storageClass);
      Amounts amounts = held.get(key);
      if (amounts != null) {
        addToOwner(key, amounts.times(sign), onAdded);
      }
    }
  }

  /** Before its first entry a cluster is empty, so that needs no base. */
  private boolean reachesFromTheBeginning(long target) {
    return archive.start().index() == 0
        && archive.gapAfter(0).map(Gap::from).orElse(archive.end()).index() >= target;
  }

  private void restart(Point from, List<ViewRow> usage, Map<String, String> ownersThen)
      throws IOException {
    close();
    held.clear();
    for (ViewRow row : usage) {
      List<Object> values = row.values();
      held.put(row.key(), new Amounts(ViewRow.widen(values.get(0)), ViewRow.widen(values.get(1))));
      classes.add(row.key().getLast());
    }
    owners.clear();
    ownersThen.forEach((bucket, owner) -> setOwner(bucket, owner, (_, _) -> {}));
    entries.clear();
    reader = archive.changesAfter(from.index());
    index = from.index();
    timeMs = 0;
  }

  @Override
  public void close() throws IOException {
    try (ChangeReader _ = reader) {
      reader = null;
    }
  }
}
