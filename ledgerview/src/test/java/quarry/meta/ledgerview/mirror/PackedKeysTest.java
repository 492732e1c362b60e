package quarry.meta.ledgerview.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.ledgerview.view.Column;

class PackedKeysTest {
  private static final List<String> PIECES =
      List.of("", "\0", "\1", "a", "\u007f", "Ａ", "😀", "x".repeat(999));
  private static final List<Long> NUMBERS =
      List.of(Long.MIN_VALUE, -1L, 0L, 255L, 256L, Long.MAX_VALUE);

  @Test
  void keysAreToldApartSortedAndReadBackAsTheirCellsAre() {
    Random random = new Random(1);
    PackedKeys keys =
        new PackedKeys(List.of(Column.anyText("a"), Column.anyText("b"), Column.number("c")));
    Map<List<Object>, Integer> expected = new TreeMap<>(ViewRow::compareKeys);

    for (int i = 0; i < 20_000; i++) {
      List<Object> key =
          List.of(text(random), text(random), NUMBERS.get(random.nextInt(NUMBERS.size())));
      expected.putIfAbsent(key, expected.size());
      assertThat(keys.numberOf(key.toArray())).isEqualTo(expected.get(key));
    }

    assertThat(
            IntStream.range(0, keys.size()).boxed().sorted(keys::compare).map(keys::cells).toList())
        .isEqualTo(List.copyOf(expected.keySet()));
  }

  private static String text(Random random) {
    return PIECES.get(random.nextInt(PIECES.size())) + PIECES.get(random.nextInt(PIECES.size()));
  }
}
