package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.Discover;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Learns who leads, votes and listens. A new reader asks two seeds. While all is well it asks one
 * of the nodes that it reads from once their replies tell of a change, and spares the leader. While
 * calls are stuck it asks every seed and voter, often at first and less often as the trouble lasts.
 * What it learns is only a hint: a wrong one costs a refusal, never a wrong answer. A client's
 * threads share those hints, so that one which has had no call does not depend on the seeds.
 */
final class Discovery {
  private static final long REFRESH_NANOS = MILLISECONDS.toNanos(2000);

  /** The directory's version leaves out what is drawn at random for each client, or is measured. */
  private static final long UNCHANGED_REFRESH_NANOS = MILLISECONDS.toNanos(60_000);

  /** Beside this many calls a refresh costs little, so a busy client does not wait that long. */
  private static final int CALLS_PER_REFRESH = 100;

  /** An idle client asks this seldom, so that it still knows a node once all have been replaced. */
  private static final long IDLE_REFRESH_NANOS = MILLISECONDS.toNanos(300_000);

  private static final long IDLE_RETRY_NANOS = MILLISECONDS.toNanos(30_000);

  private static final long MIN_SEARCH_GAP_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_SEARCH_GAP_NANOS = MILLISECONDS.toNanos(250);

  /** A search adds at most this fraction to the outage that it waits out. */
  private static final int SEARCH_GAP_DIVISOR = 20;

  /** A node that is revoked, or of an earlier history, must not be the only source. */
  private static final int MIN_SOURCES = 2;

  /** A new reader that has had no answer for this long asks every seed. */
  private static final long FEW_SEEDS_NANOS = MILLISECONDS.toNanos(1000);

  /** Listeners may share a credential, so a voter is asked for revocations this often. */
  private static final long VOTER_GAP_NANOS = MILLISECONDS.toNanos(128_000);

  private static final long ASK_TIMEOUT_NANOS = MILLISECONDS.toNanos(5000);
  private static final Request DISCOVER =
      Request.newBuilder().setDiscover(Discover.getDefaultInstance()).build();

  final Topologies topologies;
  private final List<String> seeds;
  private final ClusterIdentity identity;
  private final RandomGenerator random;
  private final Consumer<Call> submit;
  private final SeedSweep sweep;
  private final Remotes remotes;
  private final int order;
  private final Set<String> beingAsked = new HashSet<>();

  /** The seeds in this client's own order, with the next to be asked first. */
  private final List<String> seedQueue = new ArrayList<>();

  /** Chooses the nodes to refresh at besides those that serve reads. A failure changes it. */
  private int spare;

  private List<String> compared = List.of();
  private int version;
  private long calls;
  private long voterAskedAt;
  private long answers;
  private boolean searching;
  private long searchingSince;
  private long askedAt;
  private long answersWhenAsked;
  private String problem;

  Discovery(
      List<String> seeds,
      ClusterIdentity identity,
      LongSupplier boundHistory,
      RandomGenerator random,
      Consumer<Call> submit,
      Remotes remotes) {
    this.seeds = seeds;
    this.identity = identity;
    this.sweep = new SeedSweep(seeds, remotes, random);
    this.remotes = remotes;
    this.topologies =
        new Topologies(seeds, this::isBehindSeed, boundHistory, remotes.network::hint);
    this.random = random;
    this.order = random.nextInt();
    this.submit = submit;
    this.spare = random.nextInt();
    seeds.forEach(seed -> seedQueue.add(random.nextInt(seedQueue.size() + 1), seed));
    this.problem = "no answer from " + String.join(", ", seeds);
  }

  private boolean isBehindSeed(String address) {
    return sweep.includes(address) || compared.contains(address);
  }

  /** The cluster as it is known, in the history to which calls go. */
  Topology topology() {
    return topologies.chosen();
  }

  @Nullable String leader() {
    return topology().leader();
  }

  Set<String> seedsAndVoters() {
    Set<String> addresses = new LinkedHashSet<>(seeds);
    addresses.addAll(topology().voters());
    return addresses;
  }

  /** How many directories have arrived. */
  long answers() {
    return answers;
  }

  /** Whether no node has answered yet, or nodes name the leaders of different histories. */
  boolean isInDoubt() {
    return answers == 0 || topologies.leaders().size() > 1;
  }

  /** Has searches ask these addresses of the seeds' names too. */
  void alsoAsk(List<String> addresses) {
    compared = addresses;
  }

  /** Whether even an idle client should {@link #refresh}. */
  boolean isStale(long now) {
    return answers > 0
        && now - askedAt > (answers > answersWhenAsked ? IDLE_REFRESH_NANOS : IDLE_RETRY_NANOS);
  }

  /** The voters but the leader, in an order that differs between clients. */
  List<String> followers() {
    return inOwnOrder(
        topology().voters().stream().filter(voter -> !voter.equals(leader())).toList(), order);
  }

  /** Why there may be no node to send a call to. */
  String problem() {
    return answers == 0 ? problem : "the cluster has no leader, or no node is serving";
  }

  /** Follows the hint in a NOT_LEADER reply. */
  void redirect(String from, Reply reply) {
    try {
      NodeAddress named = NodeAddress.parseFrom(reply.getBody());
      if (from.equals(leader()) && !named.getAddress().isEmpty()) {
        topology().follow(named);
      }
    } catch (InvalidProtocolBufferException e) {
      problem = from + ": " + e.getMessage();
    }
  }

  /**
   * Asks around, because calls have nowhere to go or the leader has stalled.
   *
   * @param awaitsGreeting whether a first connection is still worth waiting for
   */
  void search(boolean needsVoters, boolean awaitsGreeting, long now) {
    long gap = (now - searchingSince) / SEARCH_GAP_DIVISOR;
    gap = Math.max(MIN_SEARCH_GAP_NANOS, Math.min(MAX_SEARCH_GAP_NANOS, gap));
    if (searching && now - askedAt < gap) {
      return;
    }
    if (!searching) {
      searching = true;
      searchingSince = now;
      sweep.onSearchBegun(now);
    }
    askedAt = now;
    ClusterIdentity.Nodes heard = identity.lastHeard;
    if (answers == 0
        && heard.voters().isEmpty()
        && !needsVoters
        && (awaitsGreeting || now - searchingSince < FEW_SEEDS_NANOS)) {
      for (int i = 0; i < seedQueue.size() && beingAsked.size() < MIN_SOURCES; i++) {
        ask(seedQueue.get(0));
        Collections.rotate(seedQueue, -1);
      }
      return;
    }
    Set<String> targets = seedsAndVoters();
    targets.addAll(topologies.leaders());
    targets.addAll(compared);
    targets.addAll(heard.voters());
    if (!heard.listeners().isEmpty()) {
      targets.add(anyOf(heard.listeners()));
    }
    targets.addAll(sweep.next(awaitsGreeting, now));
    targets.forEach(this::ask);
  }

  /**
   * Keeps the picture fresh while nothing is wrong.
   *
   * @param serving the listeners that are answering this client's reads
   */
  void refresh(Supplier<List<Remote>> serving, long now) {
    searching = false;
    if (answers == 0 || now - askedAt <= REFRESH_NANOS) {
      return;
    }
    List<Remote> nodes = serving.get();
    if (calls < CALLS_PER_REFRESH && now - askedAt < UNCHANGED_REFRESH_NANOS && isCurrent(nodes)) {
      return;
    }
    calls = 0;
    askedAt = now;
    answersWhenAsked = answers;
    List<String> known = List.copyOf(sources(nodes.stream().map(node -> node.address).toList()));
    if (known.isEmpty() || now - voterAskedAt > VOTER_GAP_NANOS) {
      voterAskedAt = now;
      known = followers().isEmpty() ? topology().voters() : followers();
    }
    ask(anyOf(known.isEmpty() ? seeds : known));
  }

  void onCall() {
    calls++;
  }

  /** Whether enough nodes have said in their replies that the last directory still holds. */
  private boolean isCurrent(List<Remote> nodes) {
    return version != 0
        && nodes.size() >= MIN_SOURCES
        && nodes.stream().allMatch(node -> node.directoryVersion == version);
  }

  private Set<String> sources(List<String> serving) {
    Set<String> sources = new LinkedHashSet<>(serving);
    for (List<String> others : List.of(topology().listeners(), followers(), topology().voters())) {
      for (String address : inOwnOrder(others, spare)) {
        if (sources.size() >= MIN_SOURCES) {
          return sources;
        }
        sources.add(address);
      }
    }
    return sources;
  }

  private static List<String> inOwnOrder(List<String> addresses, int rotation) {
    List<String> ordered = new ArrayList<>(addresses);
    Collections.sort(ordered);
    Collections.rotate(ordered, rotation);
    return ordered;
  }

  private String anyOf(List<String> addresses) {
    return addresses.get(random.nextInt(addresses.size()));
  }

  private void ask(String address) {
    if (!beingAsked.add(address)) {
      return;
    }
    submit.accept(
        new Call(DISCOVER, ASK_TIMEOUT_NANOS, address, false) {
          @Override
          protected void complete(Reply reply, String from) {
            beingAsked.remove(address);
            onAnswer(address, reply);
          }
        });
  }

  private void onAnswer(String address, Reply reply) {
    if (reply.getError() != ErrorCode.OK) {
      problem = reply.getMessage();
      spare++;
      topologies.onSilent(address);
      if (problem.contains(Network.REVOKED_NODE)) {
        topology().onRevoked(address);
      }
      return;
    }
    try {
      Directory directory = Directory.parseFrom(reply.getBody());
      voterAskedAt = answers++ == 0 ? askedAt : voterAskedAt;
      version = remotes.get(address, askedAt).directoryVersion;
      topologies.onDirectory(address, directory);
      if (!topology().voters().isEmpty()) {
        identity.lastHeard = new ClusterIdentity.Nodes(topology().voters(), topology().listeners());
      }
      if (topology().voters().contains(address)) {
        sweep.onVoterAnswered();
      }
    } catch (InvalidProtocolBufferException e) {
      problem = address + ": " + e.getMessage();
    }
  }
}
