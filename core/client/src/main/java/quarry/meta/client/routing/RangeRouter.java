package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Zones;
import quarry.meta.protocol.ranges.OwnerOrder;
import quarry.meta.protocol.ranges.RangeMap;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OwnerGroup;
import quarry.meta.protocol.wire.RangeOwners;
import quarry.meta.protocol.wire.ReadKeyRanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Sends a read to the listener that keeps its key range in memory, while the directory names owners
 * and this client reads enough to repay the map and the connections, and {@link RoutingGain} finds
 * that it pays. It never holds a read back: any that it does not place goes to the {@link
 * Balancer}. See journal/routing-by-key-range.md.
 */
final class RangeRouter {
  /**
   * Slower clients keep their few connections. That bounds a listener's connections by its load.
   */
  private static final double MIN_READS_PER_OWNER_NANO = 5.0 / SECONDS.toNanos(1);

  /** Routing saves the work of a handshake over about this many reads. */
  private static final int READS_PER_CONNECTION = 16;

  /** One read moves about as many bytes as this many ranges of the map. */
  private static final int RANGES_PER_READ = 8;

  /** A client that stops reading goes on routing for at most this long. */
  private static final long LINGER_NANOS = SECONDS.toNanos(30);

  private static final long FETCH_GAP_NANOS = SECONDS.toNanos(5);
  private static final Request FETCH =
      Request.newBuilder().setReadKeyRanges(ReadKeyRanges.getDefaultInstance()).build();

  private final RoutingOptions options;
  private final Discovery discovery;
  private final OwnerLinks links;
  private final RandomGenerator random;
  private final Consumer<Call> submit;
  private final RoutingGain gain;

  private RangeOwners owners = RangeOwners.getDefaultInstance();
  private RangeMap map = RangeMap.NONE;

  /** The groups without their members, which differ from one directory to the next. */
  private List<OwnerGroup> groups = List.of();

  /** Each range's {@link OwnerOrder}, once a read has needed it. */
  private int[] @Nullable [] orders = new int[1][];

  /** By the id of a hot range, how many groups share it. */
  private final Map<Integer, Integer> spreads = new HashMap<>();

  /** How many reads it has lately made beyond the least rate. */
  private double surplus;

  private long countedAt;
  private long fetchedAt;
  private boolean isBusy;
  private boolean isRouting;

  RangeRouter(
      RoutingOptions options,
      Discovery discovery,
      OwnerLinks links,
      RandomGenerator random,
      Consumer<Call> submit,
      long now) {
    this.options = options;
    this.discovery = discovery;
    this.links = links;
    this.random = random;
    this.submit = submit;
    this.gain = new RoutingGain(now);
    this.countedAt = now;
    this.fetchedAt = now - FETCH_GAP_NANOS;
  }

  /** Called once for each call, before it is routed. */
  void onStarted(Call call, long now) {
    if (call.kind != Call.Kind.QUICK_READ || call.node != null) {
      return;
    }
    follow(discovery.topology().owners(), now);
    if (groups.isEmpty()) {
      isBusy = false;
      isRouting = false;
      return;
    }
    double leak = MIN_READS_PER_OWNER_NANO * groups.size();
    double left = Math.max(0, surplus - (now - countedAt) * leak);
    int cost = READS_PER_CONNECTION * groups.size() + owners.getRanges() / RANGES_PER_READ;
    surplus = Math.min(left + 1, Math.max((double) cost, LINGER_NANOS * leak));
    countedAt = now;
    isBusy = isBusy ? left > 0 : surplus >= cost;
    gain.onRead(groups.size(), owners.getMemoryShare(), now);
    isRouting = isBusy && gain.pays();
    if (isRouting && map.version() != owners.getVersion() && now - fetchedAt >= FETCH_GAP_NANOS) {
      fetchedAt = now;
      fetchMap();
    }
  }

  /**
   * Returns a connection to the range's owner, or to the next in its order that is well.
   *
   * @param avoid a node that already has the read
   */
  @Nullable Link pick(Call call, @Nullable Remote avoid, long now) {
    int index = isRouting && map.version() != 0 ? map.indexOf(call.request) : RangeMap.NO_RANGE;
    if (index == RangeMap.NO_RANGE) {
      return null;
    }
    int id = map.get(index).id();
    int[] order = orders[index];
    if (order == null) {
      order = OwnerOrder.of(id, groups);
      orders[index] = order;
    }
    int spread = spreads.getOrDefault(id, 1);
    return links.firstWell(order, spread > 1 ? random.nextInt(spread) : 0, avoid, now);
  }

  @SuppressWarnings("ReferenceEquality") // Each directory brings a new object.
  private void follow(RangeOwners latest, long now) {
    if (latest == owners) {
      return;
    }
    owners = latest;
    List<OwnerGroup> offered = usable(latest.getGroupsList());
    links.choose(offered, now);
    List<OwnerGroup> ranked =
        offered.stream()
            .map(group -> group.toBuilder().clearAddresses().clearZones().build())
            .toList();
    if (!ranked.equals(groups)) {
      groups = ranked;
      orders = new int[map.size()][];
    }
    spreads.clear();
    latest.getSpreadsMap().forEach((id, count) -> spreads.put(id, Math.min(count, groups.size())));
  }

  /** Returns the groups to route to: those of the client's zone if it has any, all, or none. */
  private List<OwnerGroup> usable(List<OwnerGroup> all) {
    List<OwnerGroup> near = Zones.within(options.zone(), all);
    List<OwnerGroup> wanted = near.isEmpty() ? all : near;
    boolean isUsable =
        options.readNodes().isEmpty()
            && wanted.size() > 1
            && wanted.size() <= options.maxListeners()
            && wanted.stream().allMatch(group -> group.getAddressesCount() > 0);
    return isUsable ? wanted : List.of();
  }

  /** After a failure the old map stays in use, and a later read asks again. */
  private void fetchMap() {
    submit.accept(
        new Call(FETCH, FETCH_GAP_NANOS) {
          @Override
          protected void complete(Reply reply, String from) {
            try {
              map = reply.getError() == ErrorCode.OK ? RangeMap.parse(reply.getBody()) : map;
            } catch (InvalidProtocolBufferException e) {
              map = RangeMap.NONE;
            }
            orders = new int[map.size()][];
          }
        });
  }
}
