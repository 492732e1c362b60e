package quarry.meta.requests.ranges;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import quarry.meta.protocol.ranges.OwnerOrder;
import quarry.meta.protocol.ranges.RangeMap;
import quarry.meta.protocol.wire.OwnerGroup;

/**
 * The owners of every range, worked out for deploy/haproxy/ranges.lua.
 *
 * @param members the ids of each group's listeners
 * @param spreads by the id of a hot range, how many groups share it
 */
record OwnerTable(
    RangeMap map,
    List<OwnerGroup> groups,
    List<List<String>> members,
    Map<Integer, Integer> spreads) {
  /** Ranges whose starts differ only later are routed as one. */
  private static final int MAX_START_BYTES = 256;

  /** A line for each range, in order: its start in hexadecimal, and each owner after a space. */
  byte[] toText() {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < map.size(); i++) {
      RangeMap.Range range = map.get(i);
      HexFormat.of()
          .formatHex(text, range.start(), 0, Math.min(range.start().length, MAX_START_BYTES));
      Arrays.stream(OwnerOrder.of(range.id(), groups))
          .limit(spreads.getOrDefault(range.id(), 1))
          .forEach(group -> members.get(group).forEach(id -> text.append(' ').append(id)));
      text.append('\n');
    }
    return text.toString().getBytes(US_ASCII);
  }
}
