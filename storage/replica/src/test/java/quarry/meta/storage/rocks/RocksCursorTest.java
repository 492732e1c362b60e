package quarry.meta.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import quarry.meta.namespace.store.StoreCursor;

class RocksCursorTest {
  private static final int KEYS = 100;

  private record Moment(RocksView view, SortedSet<Integer> keys) {}

  @TempDir Path folder;
  private final Random random = new Random(3);

  @Test
  void oneIteratorSeesTheRangeDeletesOfEachSnapshotInAnyOrder() throws RocksDBException {
    RocksDB.loadLibrary();
    try (Options options = RocksSettings.forInspection().setCreateIfMissing(true);
        FlushOptions waiting = new FlushOptions();
        RocksDB db = RocksDB.open(options, folder.toString())) {
      CursorPool pool = new CursorPool(db, false);
      SortedSet<Integer> keys = new TreeSet<>();
      List<Moment> moments = new ArrayList<>();
      for (int round = 1; round <= 2000; round++) {
        int key = random.nextInt(KEYS);
        if (random.nextInt(8) == 0) {
          int end = key + random.nextInt(1, 20);
          db.deleteRange(bytes(key), bytes(end));
          keys.subSet(key, end).clear();
        } else {
          db.put(bytes(key), bytes(key));
          keys.add(key);
        }
        if (round % 250 == 0) {
          db.compactRange();
        } else if (round % 70 == 0) {
          db.flush(waiting);
        }
        moments.add(new Moment(new RocksView(db, pool), new TreeSet<>(keys)));
        for (int read = 0; read < 5; read++) {
          assertSomeRange(moments.get(random.nextInt(moments.size())));
        }
        if (moments.size() > 40) {
          moments.remove(random.nextInt(moments.size())).view().close();
        }
      }
      pool.clear();
      moments.forEach(moment -> moment.view().close());
    }
  }

  private void assertSomeRange(Moment moment) {
    int from = random.nextInt(KEYS);
    int to = random.nextInt(from, KEYS) + 1;
    List<Integer> found = new ArrayList<>();
    try (StoreCursor cursor = moment.view().cursor(bytes(from), bytes(to))) {
      while (cursor.next()) {
        found.add((int) cursor.keyBuffer()[0]);
      }
    }
    assertThat(found).isEqualTo(List.copyOf(moment.keys().subSet(from, to)));
  }

  private static byte[] bytes(int key) {
    return new byte[] {(byte) key};
  }
}
