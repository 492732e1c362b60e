package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RemovalWait;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/** Reads the store for {@link WithheldBlobs}, on a reading thread. It gives locations as hashes. */
final class HolderSearch {
  /** Some milliseconds of work, so that no view is held for long. */
  private static final int ROWS_PER_STEP = 4096;

  /** Parts are searched first, then old versions, and then objects. */
  static final RowKey START = new RowKey(RowKind.PART.first());

  static final RowKey END = new RowKey(RowKind.OBJECT.end());

  /** Some removals of withheld blobs, and their locations. */
  record Withheld(List<RowKey> removals, List<Long> locations) {}

  /** Some locations that are held without a count, and where to go on. */
  record Step(List<Long> locations, RowKey next) {}

  private HolderSearch() {}

  /** Reads whole removals from this key on, until they have so many locations. */
  static Withheld withheld(StoreView store, RowKey from, int enough) {
    Withheld found = new Withheld(new ArrayList<>(), new ArrayList<>());
    try (StoreCursor removals = store.cursor(from.bytes(), RowKind.WAITING_REMOVAL.end())) {
      while (found.locations.size() < enough && removals.next()) {
        if (isWithheld(removals)) {
          byte[] key = removals.copyKey();
          found.removals.add(new RowKey(key));
          long id = UploadRows.idOf(key);
          try (StoreCursor parts =
              store.cursor(PartRows.key(id, 1).bytes(), PartRows.end(id).bytes())) {
            while (parts.next()) {
              add(PartRows.countedLocation(valueOf(parts)), found.locations);
            }
          }
        }
      }
    }
    return found;
  }

  private static boolean isWithheld(StoreCursor removal) {
    return RemovalWait.of(new RowKey(removal.copyKey()), valueOf(removal)) == RemovalWait.FOR_PROOF;
  }

  static Step uncounted(StoreView store, RowKey from) {
    return from.kind() == RowKind.PART ? inParts(store, from) : inOneBucket(store, from);
  }

  private static Step inParts(StoreView store, RowKey from) {
    List<Long> found = new ArrayList<>();
    try (StoreCursor parts = store.cursor(from.bytes(), RowKind.PART.end())) {
      for (int rows = 0; parts.next(); rows++) {
        if (rows == ROWS_PER_STEP) {
          return new Step(found, new RowKey(parts.copyKey()));
        }
        add(PartRows.uncountedLocation(valueOf(parts)), found);
      }
    }
    return new Step(found, new RowKey(RowKind.OLD_VERSION.first()));
  }

  private static Step inOneBucket(StoreView store, RowKey from) {
    List<Long> found = new ArrayList<>();
    RowKind kind = from.kind();
    try (StoreCursor objects = store.cursor(from.bytes(), kind.end())) {
      if (!objects.next()) {
        return new Step(found, kind == RowKind.OBJECT ? END : new RowKey(RowKind.OBJECT.first()));
      }
      ByteString bucket = Keys.bucketOf(objects.copyKey());
      KeyRange own = KeyRange.withPrefix(kind.key(bucket, ByteString.EMPTY));
      boolean hasRow =
          !BucketConfigs.decode(store.get(BucketConfigs.key(bucket).bytes())).getCountBlobs();
      for (int rows = 0; hasRow && Keys.isBelow(objects.copyKey(), own.to().bytes()); rows++) {
        if (rows == ROWS_PER_STEP) {
          return new Step(found, new RowKey(objects.copyKey()));
        }
        add(Records.location(valueOf(objects)), found);
        hasRow = objects.next();
      }
      return new Step(found, own.to());
    }
  }

  private static byte[] valueOf(StoreCursor row) {
    return Arrays.copyOf(row.valueBuffer(), row.valueLength());
  }

  private static void add(ByteString location, List<Long> hashes) {
    if (!location.isEmpty()) {
      hashes.add(LocationFilter.hash(location));
    }
  }
}
