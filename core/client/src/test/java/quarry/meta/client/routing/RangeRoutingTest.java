package quarry.meta.client.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.client.routing.ScriptedCluster.Result;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.ranges.OwnerOrder;
import quarry.meta.protocol.ranges.RangeMap;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.RangeOwners;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/** Twenty listeners own 400 ranges, each of which is one bucket. */
class RangeRoutingTest {
  private static final int LISTENERS = 20;
  private static final int RANGES = 400;

  private final SplittableRandom random = new SplittableRandom(2);
  private final ScriptedCluster cluster =
      new ScriptedCluster(LISTENERS, RoutingOptions.of(List.of("v2")));
  private final RangeOwners.Builder owners =
      RangeOwners.newBuilder().setRanges(RANGES).setMemoryShare(0.125f);
  private RangeMap map = RangeMap.NONE;
  private Reply mapReply = Replies.ok(1);
  private int fetches;

  RangeRoutingTest() {
    for (int i = 1; i <= LISTENERS; i++) {
      owners.addGroupsBuilder().setSeed(random.nextLong()).setSize(1).addAddresses("l" + i);
    }
    cluster.nodes.values().forEach(node -> node.script = this::answer);
    reviseMap();
  }

  private Reply answer(Request request) {
    fetches += request.hasReadKeyRanges() ? 1 : 0;
    return request.hasReadKeyRanges() ? mapReply : Replies.ok(1);
  }

  private void reviseMap() {
    map =
        new RangeMap(
            map.version() + 1,
            IntStream.range(0, RANGES)
                .mapToObj(i -> new RangeMap.Range(random.nextInt(), bucket(i).getBytes(UTF_8)))
                .toList());
    mapReply = Reply.newBuilder().setIndex(1).setBody(map.encode()).build();
    announce(owners.setVersion(map.version()));
  }

  private void announce(RangeOwners.Builder announced) {
    Directory directory = cluster.directory().toBuilder().setOwners(announced).build();
    cluster.nodes.values().forEach(node -> node.staleDirectory = directory);
  }

  private static String bucket(int range) {
    return "b" + (1000 + range);
  }

  private static Request stat(int range) {
    return Request.newBuilder().setStat(Stat.newBuilder().setBucket(bucket(range))).build();
  }

  private String ranked(Request read, int rank) {
    int id = map.get(map.indexOf(read)).id();
    return owners.getGroups(OwnerOrder.of(id, owners.getGroupsList())[rank]).getAddresses(0);
  }

  private boolean isFromOwner(Result result) {
    return result.from.equals(ranked(result.request, 0));
  }

  /** Makes five reads of any ranges in each millisecond, all of which must succeed promptly. */
  private List<Result> read(int millis) {
    List<Result> results = new ArrayList<>();
    for (int ms = 0; ms < millis; ms++) {
      random.ints(5, 0, RANGES).forEach(range -> results.add(cluster.start(stat(range))));
      cluster.run(1);
    }
    results.forEach(cluster::finish);
    assertThat(results).allMatch(result -> result.code() == ErrorCode.OK && result.tookMs <= 61);
    return results;
  }

  @Test
  void aBusyClientFetchesTheMapOnceAndReadsFromOwners() {
    read(300);

    assertThat(read(6000)).allMatch(this::isFromOwner);
    assertThat(fetches).isOne();
  }

  @Test
  void aClientWithFewReadsNeverFetchesTheMap() {
    read(40);
    for (int i = 0; i < 2000; i++) {
      cluster.call(stat(random.nextInt(RANGES)));
      cluster.run(12);
    }

    assertThat(fetches).isZero();
  }

  @Test
  void itRoutesOnlyWhileListenersLackMuchOfTheStore() {
    announce(owners.setMemoryShare(0.9f));
    read(5000);
    assertThat(fetches).isZero();
    announce(owners.setMemoryShare(0.125f));
    read(5000);
    assertThat(read(200)).allMatch(this::isFromOwner);
    announce(owners.setMemoryShare(0.9f));
    read(5000);
    assertThat(read(200)).filteredOn(this::isFromOwner).hasSizeLessThan(150);
  }

  @Test
  void itStopsWhenTheDirectoryNamesNoOwners() {
    read(300);
    announce(RangeOwners.newBuilder());
    read(5000);

    assertThat(read(200)).filteredOn(this::isFromOwner).hasSizeLessThan(150);
  }

  @Test
  void aDeadOwnersReadsGoToTheListenersThatWillOwnThem() {
    read(300);
    cluster.node("l7").kill();
    read(5);

    assertThat(read(500))
        .allMatch(
            each ->
                each.from.equals(
                    ranked(each.request, ranked(each.request, 0).equals("l7") ? 1 : 0)));
  }

  @Test
  void ownersThatArePausedOrFullHoldUpNoOtherRead() {
    read(300);
    cluster.node("l7").paused = true;
    cluster.node("l8").full = true;

    assertThat(read(4000))
        .allMatch(each -> each.tookMs <= (ranked(each.request, 0).matches("l7|l8") ? 15 : 1));
  }

  @Test
  void ownersAtFarSitesGetTooFewReadsToSetThePercentile() {
    IntStream.rangeClosed(8, LISTENERS).forEach(i -> cluster.node("l" + i).answersEveryMs = 60);
    read(3000);

    assertThat(read(4000)).filteredOn(each -> each.tookMs > 1).hasSizeLessThan(200);
  }

  @Test
  void aHotRangeIsSharedByTheFirstInItsOrder() {
    announce(owners.putSpreads(map.get(5).id(), 3));
    read(300);
    Request hot = stat(5);

    assertThat(cluster.stream(hot, 100, 5))
        .extracting(result -> result.from)
        .containsOnly(ranked(hot, 0), ranked(hot, 1), ranked(hot, 2));
  }

  @Test
  void aSuddenBurstOnOneRangeOverflowsToOtherListeners() {
    read(300);

    assertThat(cluster.stream(stat(5), 1, 3000)).filteredOn(this::isFromOwner).hasSizeLessThan(400);
  }

  @ParameterizedTest
  @CsvSource({"5, 8, 0", "20, 8, 4.3", "20, 7, 0", "28, 8, 6"})
  void onlyManySlowReadsWaitForOthersAndNeverLong(int delayMs, int reads, double waitMs) {
    cluster.nodes.values().forEach(node -> node.delayMs = delayMs);
    read(2000);

    for (int i = 0; i < reads; i++) {
      cluster.start(stat(5));
    }

    assertThat(cluster.node(ranked(stat(5), 0)).lastWaitNanos / 1e6)
        .isCloseTo(waitMs, within(waitMs / 8));
  }

  @Test
  void aStaleOrBrokenMapFailsNoReadAndIsReplaced() {
    read(300);
    reviseMap();
    Reply good = mapReply;
    mapReply = Replies.error(ErrorCode.INTERNAL, "broken");
    read(6000);
    mapReply = good.toBuilder().setBody(ByteString.copyFromUtf8("not a map")).build();
    read(6000);
    mapReply = good;
    read(6000);

    assertThat(read(100)).allMatch(this::isFromOwner);
    assertThat(fetches).isEqualTo(4);
  }

  @Test
  void itUsesOneMemberOfEachGroupAndReplacesOneThatDies() {
    owners.clearGroups();
    for (int i = 1; i <= LISTENERS; i += 2) {
      owners
          .addGroupsBuilder()
          .setSeed(random.nextLong())
          .setSize(2)
          .addAddresses("l" + i)
          .addAddresses("l" + (i + 1));
    }
    announce(owners);
    read(300);
    assertThat(read(5000).stream().map(result -> result.from).distinct()).hasSize(LISTENERS / 2);

    int used = Integer.parseInt(cluster.call(stat(5)).from.substring(1));
    cluster.node("l" + used).kill();
    read(5000);
    assertThat(cluster.call(stat(5)).from).isEqualTo("l" + (used % 2 == 1 ? used + 1 : used - 1));
  }
}
