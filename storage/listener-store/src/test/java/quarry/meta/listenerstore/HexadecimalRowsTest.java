package quarry.meta.listenerstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.wire.ObjectRecord;

/** Rows whose digits do not line up, and which therefore each get a group of their own. */
class HexadecimalRowsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void theyAreReadAsWrittenThroughOverwritesDeletesAndMerges(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Changes changes = new Changes(random);
    List<byte[]> keys = new ArrayList<>();
    MemoryFolder folder = new MemoryFolder();
    RunStore.create(folder);
    try (RunStore store =
        RunStore.open(
            folder, new PagePool(1 << 20), Changes.tinyLimits(random), random::nextLong)) {
      for (int round = 0; round < 20; round++) {
        String parent = path(random, random.nextInt(3));
        List<Row> batch = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
          String name = parent + "/" + path(random, random.nextInt(1, 40));
          keys.add(Keys.object("b" + round % 2, cut(name, random.nextInt(900, 1025))));
          batch.add(changes.change(keys.getLast(), record(random)));
          byte[] known = keys.get(random.nextInt(keys.size()));
          batch.add(changes.change(known, random.nextBoolean() ? null : record(random)));
        }
        store.write(batch);
        store.flush();

        try (StoreView view = store.view()) {
          assertThat(Changes.text(view)).isEqualTo(Changes.text(changes.rows));
          keys.forEach(key -> assertThat(view.get(key)).isEqualTo(changes.rows.get(key)));
        }
      }
    }
  }

  private static byte[] record(RandomGenerator random) {
    ByteString location = cut(path(random, random.nextInt(12)), 1024);
    return Records.encode(
        ObjectRecord.newBuilder().setEtag("e").setLocation(location).build(), 1, 1);
  }

  private static ByteString cut(String text, int most) {
    return ByteString.copyFromUtf8(text.substring(0, Math.min(most, text.length())));
  }

  private static String path(RandomGenerator random, int names) {
    StringJoiner path = new StringJoiner("/");
    int longest = random.nextInt(12, 100);
    for (int name = 0; name < names; name++) {
      byte[] bytes = new byte[random.nextInt(1, longest)];
      random.nextBytes(bytes);
      path.add(HexFormat.of().formatHex(bytes).substring(random.nextInt(2)));
    }
    return path.toString();
  }
}
