package quarry.meta.requests.ranges;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.protocol.ranges.OwnerOrder;
import quarry.meta.protocol.ranges.RangeMap;

class OwnerTableTest {
  private static final int HOT = 7;

  @ParameterizedTest
  @ValueSource(ints = {3, 20, 100})
  void theProxyIsToldOfTheListenersThatKeepEachRange(int listeners) {
    List<String> ids = IntStream.range(0, listeners).mapToObj(n -> "listener-" + n).toList();
    OwnerGroups groups =
        new OwnerGroups(ids.stream().map(id -> NodeInfo.newBuilder().setId(id).build()).toList());
    RangeMap map =
        new RangeMap(
            1,
            IntStream.range(0, 50)
                .mapToObj(n -> new RangeMap.Range(n, ("logs\0" + (100 + n)).getBytes(US_ASCII)))
                .toList());

    byte[] text = new OwnerTable(map, groups.all(), groups.memberIds(), Map.of(HOT, 3)).toText();

    List<String> lines = new String(text, US_ASCII).lines().toList();
    assertThat(lines).hasSize(map.size());
    for (int range = 0; range < map.size(); range++) {
      List<String> words = List.of(lines.get(range).split(" ", -1));
      List<Long> seeds =
          IntStream.of(OwnerOrder.of(range, groups.all()))
              .limit(range == HOT ? 3 : 1)
              .mapToObj(group -> groups.all().get(group).getSeed())
              .toList();
      assertThat(HexFormat.of().parseHex(words.getFirst())).isEqualTo(map.get(range).start());
      assertThat(words.subList(1, words.size()))
          .containsExactlyInAnyOrderElementsOf(
              ids.stream().filter(id -> seeds.contains(groups.seedOf(id).orElseThrow())).toList());
    }
  }
}
