package quarry.meta.requests.ranges;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.RangeInfo;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.state.RangeSetting;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.store.StoreMemory;
import quarry.meta.protocol.Zones;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.ranges.OwnerOrder;
import quarry.meta.protocol.ranges.RangeMap;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.OwnerGroup;
import quarry.meta.protocol.wire.RangeOwners;

/**
 * Works out who owns the key ranges, from the logged map and the directory. Any node tells clients,
 * and a listener also has its store keep its own ranges in memory. Nodes may disagree for a while,
 * which costs only reads of the disk. One thread updates it, and any thread may call the rest.
 */
public final class RangeOwnership {
  /** A store that has outgrown its memory fits again once the memory could hold this much of it. */
  private static final double FITS_AGAIN = 1.1;

  /** Indexes take the rest of the memory. With more rows than this, reads decide what stays. */
  private static final double MAX_KEPT_OF_MEMORY = 0.85;

  /**
   * Listeners that are loading after a start own nothing, unless more than one in this many are.
   */
  private static final int LOADING_ONE_IN = 3;

  private record Offer(RangeOwners common, OwnerGroups groups, RangeMap map) {}

  /** The ranges that one of some groups owns. */
  private record Portion(OwnerGroup own, List<OwnerGroup> groups) {
    boolean has(RangeMap.Range range) {
      return OwnerOrder.owns(own, range.id(), groups);
    }

    double share() {
      return (double) own.getSize() / groups.stream().mapToInt(OwnerGroup::getSize).sum();
    }
  }

  /** All that decides which rows a store keeps. */
  private record Duty(StoreMemory memory, RangeMap map, List<Portion> portions) {}

  private final String selfId;
  private final String zone;
  private final LongAdder fetches = new LongAdder();
  private ByteString encodedMap = ByteString.EMPTY;
  private RangeMap map = RangeMap.NONE;
  private @Nullable Duty duty;
  private boolean isOutgrown;
  private boolean isLoaded;
  private volatile @Nullable Offer offer;
  private volatile @Nullable RangeHeat heat;
  private volatile int keptRanges;

  // Guarded by this.
  private @Nullable OwnerTable table;
  private byte[] tableText = {};

  public RangeOwnership(String selfId, String zone) {
    this.zone = zone;
    this.selfId = selfId;
  }

  /** Whether routing could pay: at least half of several listeners have outgrown their memory. */
  static boolean isWanted(List<NodeInfo> listeners) {
    long outgrown = listeners.stream().filter(node -> node.getRanges().getOutgrown()).count();
    return listeners.size() > 1 && 2 * outgrown >= listeners.size();
  }

  /**
   * Call about once a second. Returns what the directory should say of this node.
   *
   * @param listeners those that clients are offered
   */
  public RangeInfo update(
      Namespace namespace, List<NodeInfo> listeners, boolean isServing, long now) {
    RangeInfo.Builder report = RangeInfo.newBuilder();
    RangeHeat counted = heat;
    if (counted != null) {
      counted.report(report, now);
    }
    boolean isNewMap = readMap(namespace.settings());
    boolean isOn = map.size() > 1 && isWanted(listeners);
    offer = isOn ? offerOf(listeners) : null;
    StoreMemory memory = namespace.storeMemory();
    if (memory == null) {
      return RangeInfo.getDefaultInstance();
    }
    if (!isOn || isNewMap || counted == null) {
      heat = isOn ? new RangeHeat(map, now) : null;
    }
    isOutgrown = memory.capacity() < (isOutgrown ? FITS_AGAIN : 1);
    if (isOutgrown) {
      report.setMemoryShare((float) Math.min(1, memory.capacity()));
    }
    if (isServing) {
      keepOwnRanges(memory, new OwnerGroups(isOn ? owners(listeners, selfId) : List.of()));
    }
    return report.setOutgrown(isOutgrown).setLoaded(isLoaded).build();
  }

  /** Adds the owners to a client's directory, while reads should be routed. */
  public void describe(Directory.Builder directory, RandomGenerator random) {
    Offer current = offer;
    if (current != null) {
      directory.setOwners(current.common.toBuilder().addAllGroups(current.groups.offer(random)));
    }
  }

  /**
   * Returns the {@link OwnerTable} as of the last update, which must not be changed. It is empty
   * only while reads are not routed: the proxy asks any listener, and believes the last.
   */
  public synchronized byte[] tableForProxy() {
    Offer current = offer;
    OwnerTable next =
        current == null
            ? null
            : new OwnerTable(
                current.map,
                current.groups.all(),
                current.groups.memberIds(),
                current.common.getSpreadsMap());
    if (!Objects.equals(next, table)) {
      table = next;
      tableText = next == null ? new byte[0] : next.toText();
    }
    return tableText;
  }

  /** Takes each read, or batch of reads, that arrives. */
  public void onRead(Call call, RandomGenerator random) {
    RangeHeat counted = heat;
    if (counted != null) {
      counted.sample(call, random);
      if (call.request().hasReadKeyRanges()) {
        fetches.increment();
      }
    }
  }

  /** How many ranges clients are told of; 0 while reads are not routed. */
  public int routedRanges() {
    Offer current = offer;
    return current == null ? 0 : current.common.getRanges();
  }

  /** How often this listener has been asked for the map while reads were routed. */
  public long fetches() {
    return fetches.sum();
  }

  /** How many ranges this listener's store keeps in memory. */
  public int keptRanges() {
    return keptRanges;
  }

  private boolean readMap(Settings settings) {
    boolean isNew = !RangeSetting.encodedIn(settings).equals(encodedMap);
    encodedMap = RangeSetting.encodedIn(settings);
    map = isNew ? RangeSetting.in(settings) : map;
    return isNew;
  }

  private Offer offerOf(List<NodeInfo> listeners) {
    OwnerGroups groups = new OwnerGroups(owners(listeners, ""));
    return new Offer(
        RangeOwners.newBuilder()
            .setVersion(map.version())
            .setRanges(map.size())
            .setMemoryShare(meanMemoryShare(listeners))
            .putAllSpreads(RangeHeat.spreads(listeners, groups.all().size(), map.size()))
            .build(),
        groups,
        map);
  }

  private static float meanMemoryShare(List<NodeInfo> listeners) {
    return (float)
        listeners.stream()
            .map(NodeInfo::getRanges)
            .mapToDouble(report -> report.getOutgrown() ? report.getMemoryShare() : 1)
            .average()
            .orElse(1);
  }

  /** Returns the listeners that own ranges, or would if the one named had loaded its own. */
  private static List<NodeInfo> owners(List<NodeInfo> listeners, String andId) {
    List<NodeInfo> loaded =
        listeners.stream()
            .filter(node -> node.getRanges().getLoaded() || node.getId().equals(andId))
            .toList();
    int loading = listeners.size() - loaded.size();
    return loading * LOADING_ONE_IN <= listeners.size() ? loaded : listeners;
  }

  private void keepOwnRanges(StoreMemory memory, OwnerGroups owners) {
    Duty next = new Duty(memory, map, isOutgrown ? portions(owners, memory.capacity()) : List.of());
    if (!next.equals(duty)) {
      isLoaded &= duty != null && duty.memory.equals(memory);
      duty = next;
      keptRanges = 0;
      memory.keep(next.portions.isEmpty() ? List.of() : boundsOf(next.portions));
    }
    isLoaded |= !memory.isLoading();
  }

  /**
   * Returns those that fit of this listener's portions in the fleet and in its zone. Among
   * listeners that are each a group, the second includes the first.
   */
  private List<Portion> portions(OwnerGroups owners, double capacity) {
    Optional<Long> seed = owners.seedOf(selfId);
    List<OwnerGroup> all = owners.all();
    return Stream.of(all, Zones.within(zone, all))
        .flatMap(
            groups ->
                groups.stream()
                    .filter(group -> seed.equals(Optional.of(group.getSeed())))
                    .map(own -> new Portion(own, groups)))
        .filter(portion -> portion.share() <= MAX_KEPT_OF_MEMORY * capacity)
        .toList();
  }

  /** Every listener keeps the buckets' rows, which a stat that misses and a listing both read. */
  private List<byte[]> boundsOf(List<Portion> portions) {
    List<byte[]> bounds = new ArrayList<>(List.of(Keys.first(Keys.BUCKET), Keys.end(Keys.BUCKET)));
    int count = 0;
    boolean isWithin = false;
    for (int i = 0; i < map.size(); i++) {
      RangeMap.Range range = map.get(i);
      if (portions.stream().anyMatch(portion -> portion.has(range)) != isWithin) {
        isWithin = !isWithin;
        bounds.add(Keys.of(Keys.OBJECT, ByteString.copyFrom(range.start())));
      }
      count += isWithin ? 1 : 0;
    }
    if (isWithin) {
      bounds.add(Keys.end(Keys.OBJECT));
    }
    keptRanges = count;
    return bounds;
  }
}
