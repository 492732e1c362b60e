package quarry.meta.bench.load;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.protocol.ScanPosition;
import quarry.meta.protocol.ranges.OwnerOrder;
import quarry.meta.protocol.ranges.RangeMap;
import quarry.meta.protocol.wire.Discover;
import quarry.meta.protocol.wire.OwnerGroup;
import quarry.meta.protocol.wire.ReadKeyRanges;
import quarry.meta.protocol.wire.Request;

/** The loaded keys that reads ask for, in whole directories and numbered from 0. Immutable. */
public final class KeyShare {
  /** For each stretch of consecutive keys, the first one's number in the dataset. */
  private final long[] firstKeys;

  /** How many keys the stretches before each one hold, and then the total. */
  private final long[] before;

  private KeyShare(long[] firstKeys, long[] before) {
    this.firstKeys = firstKeys;
    this.before = before;
  }

  public static KeyShare all(Dataset dataset) {
    return new KeyShare(new long[] {0}, new long[] {0, dataset.keys()});
  }

  /** Returns the directories that begin in the key ranges which a listener now owns. */
  public static KeyShare ownedBy(String address, Dataset dataset, Sessions sessions)
      throws IOException {
    Request discover = Request.newBuilder().setDiscover(Discover.getDefaultInstance()).build();
    List<OwnerGroup> groups =
        quarry.meta.protocol.wire.Directory.parseFrom(sessions.call(discover).getBody())
            .getOwners()
            .getGroupsList();
    OwnerGroup own =
        groups.stream()
            .filter(group -> group.getAddressesList().contains(address))
            .findFirst()
            .orElseThrow(() -> new IOException("no listener at " + address + " owns key ranges"));
    Request fetch =
        Request.newBuilder().setReadKeyRanges(ReadKeyRanges.getDefaultInstance()).build();
    RangeMap map = RangeMap.parse(sessions.call(fetch).getBody());
    return of(
        dataset,
        directory -> {
          ByteString prefix = ByteString.copyFromUtf8(directory.prefix());
          return map.indexOf(ScanPosition.toArray(directory.bucket(), prefix));
        },
        range -> OwnerOrder.owns(own, map.get(range).id(), groups));
  }

  /** The ranges of directories must ascend with their keys. */
  static KeyShare of(Dataset dataset, ToIntFunction<Directory> rangeOf, IntPredicate isWanted)
      throws IOException {
    LongStream.Builder firstKeys = LongStream.builder();
    LongStream.Builder before = LongStream.builder();
    long count = 0;
    for (long key = 0; key < dataset.keys(); ) {
      int range = rangeOf.applyAsInt(dataset.directoryOf(key));
      long end = dataset.keys();
      for (long last = key; last + 1 < end; ) {
        long middle = (last + end) / 2;
        if (rangeOf.applyAsInt(dataset.directoryOf(middle)) == range) {
          last = middle;
        } else {
          end = middle;
        }
      }
      if (isWanted.test(range)) {
        firstKeys.add(key);
        before.add(count);
        count += end - key;
      }
      key = end;
    }
    if (count == 0) {
      throw new IOException("the listener owns none of the loaded keys");
    }
    return new KeyShare(firstKeys.build().toArray(), before.add(count).build().toArray());
  }

  long size() {
    return before[firstKeys.length];
  }

  /** Returns the dataset's number for one of these keys. */
  long key(long number) {
    int stretch = lastUpTo(before, number);
    return firstKeys[stretch] + number - before[stretch];
  }

  boolean contains(long key) {
    int stretch = lastUpTo(firstKeys, key);
    return stretch >= 0 && key - firstKeys[stretch] < before[stretch + 1] - before[stretch];
  }

  private static int lastUpTo(long[] sorted, long value) {
    int found = Arrays.binarySearch(sorted, value);
    return found >= 0 ? found : -found - 2;
  }
}
