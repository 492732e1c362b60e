package quarry.meta.sort;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StableSortTest {
  private record Added(String key, long number) {}

  @Test
  void rangesHoldEveryValueInOrderAndCutNoKey(@TempDir Path temp) throws IOException {
    Random random = new Random(1);
    List<Added> added = new ArrayList<>();
    List<Added> found = new ArrayList<>();
    try (StableSort sort = new StableSort(temp, 3)) {
      for (long number = 0; number < 30_000; number++) {
        // One key fills several frames, and others are prefixes of each other.
        String key =
            random.nextInt(4) == 0 ? "7" : random.nextInt(3000) + "\0".repeat(random.nextInt(2));
        added.add(new Added(key, number));
        byte[] value = ByteBuffer.allocate(200).putLong(number).array();
        sort.add(random.nextInt(3), "bucket", ByteString.copyFromUtf8(key), number, value);
      }
      List<StableSort.Range> ranges = sort.cut(20);
      assertThat(ranges).hasSizeBetween(10, 20);
      for (StableSort.Range range : ranges) {
        String before = found.isEmpty() ? "" : found.getLast().key;
        StableSort.Values values = range.read();
        for (StableSort.Value value; (value = values.next()) != null; ) {
          found.add(
              new Added(value.key().toStringUtf8(), ByteBuffer.wrap(value.bytes()).getLong()));
          assertThat(found.getLast().key).isNotEqualTo(before);
        }
      }
    }
    added.sort(Comparator.comparing(Added::key));
    assertThat(found).isEqualTo(added);
  }
}
