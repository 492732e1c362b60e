package quarry.meta.simulation;

import static quarry.meta.simulation.world.World.MILLIS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.raft.Raft;
import quarry.meta.consensus.raft.RaftOptions;
import quarry.meta.consensus.wire.Ack;
import quarry.meta.consensus.wire.Append;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.consensus.wire.Vote;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.disk.Disk;
import quarry.meta.simulation.disk.Drive;
import quarry.meta.simulation.disk.SimLog;
import quarry.meta.simulation.disk.SimVoterStore;
import quarry.meta.simulation.world.MachineClock;
import quarry.meta.simulation.world.SimProcess;
import quarry.meta.simulation.world.World;

/** The voter v1 of three, on a simulated disk. The test plays v2 and v3, message by message. */
final class LoneVoter {
  static final int MAX_APPEND_BYTES = 1_000;
  static final int MAX_IN_FLIGHT_BYTES = 4_000;

  private record Sent(String to, RaftMessage message) {}

  final Raft raft;
  final SimLog log;
  final SimVoterStore store;
  private final World world;
  private final Disk disk;
  private final SimProcess process;
  private final List<Sent> sent = new ArrayList<>();

  LoneVoter() {
    this(new World(1, null));
  }

  private LoneVoter(World world) {
    this(world, new Disk(world, "v1"));
  }

  private LoneVoter(World world, Disk disk) {
    this.world = world;
    this.disk = disk;
    MachineClock clock = new MachineClock(world);
    process = new SimProcess(world, clock);
    Drive drive = new Drive(world, "v1", process, disk, MILLIS / 10);
    store = new SimVoterStore(drive);
    log = new SimLog(drive, 1_000, _ -> {}, _ -> {});
    List<Peer> voters = List.of(peer("v1"), peer("v2"), peer("v3"));
    raft =
        new Raft(
            new RaftOptions(
                peer("v1"),
                voters,
                0,
                false,
                Set.of(),
                50 * MILLIS,
                MAX_APPEND_BYTES,
                MAX_IN_FLIGHT_BYTES),
            clock,
            world.dice().fork(),
            (to, _, message) -> sent.add(new Sent(to.id(), message.getRaft())),
            log,
            store,
            StateMetadata.getDefaultInstance());
    process.start(raft::poll);
    runFor(5);
  }

  /** Follows v2 in term 1, and holds one committed entry, which names all three. */
  static LoneVoter verified() {
    LoneVoter voter = new LoneVoter();
    voter.append(1, voter.log.last(), 1, voter.naming(1, voter.raft.incarnation().getStartId()));
    return voter;
  }

  /** Leads term 2 with its barrier at index 2, which nobody has acknowledged. */
  static LoneVoter leading() {
    LoneVoter voter = verified();
    voter.campaign();
    voter.receive("v2", voter.grant("v2"));
    return voter;
  }

  /** Kills it, and starts another process on its disk. */
  LoneVoter restarted() {
    process.kill();
    return new LoneVoter(world, disk);
  }

  static Peer peer(String id) {
    return new Peer(id, id);
  }

  /** A message from a verified peer, whose start id is at first its name. */
  static RaftMessage.Builder sentBy(String startId, long term) {
    return RaftMessage.newBuilder()
        .setTerm(term)
        .setSender(
            Incarnation.newBuilder()
                .setStartId(ByteString.copyFromUtf8(startId))
                .setVerified(true));
  }

  /** The next entry, as a membership that gives this voter a start id. */
  Entry naming(long term, ByteString startId) {
    Membership.Builder membership = Membership.newBuilder().setFormatLevel(FormatLevel.NEWEST);
    for (String id : List.of("v1", "v2", "v3")) {
      ByteString named = id.equals("v1") ? startId : ByteString.copyFromUtf8(id);
      membership.addMembers(Member.newBuilder().setId(id).setAddress(id).setStartId(named));
    }
    return HashChain.next(
        log.last(), term, Entry.Kind.MEMBERSHIP, membership.build().toByteString());
  }

  /** Sends entries as the leader v2. */
  void append(long term, Position previous, long commit, Entry... entries) {
    Append.Builder append =
        Append.newBuilder().setSerial(1).setPrevious(previous).setCommit(commit);
    receive("v2", sentBy("v2", term).setAppend(append.addAllEntries(List.of(entries))));
  }

  /** Loses its leader, and passes the pre-vote. */
  void campaign() {
    runFor(400);
    receive("v2", grant("v2"));
  }

  /** Grants the latest request for a vote or a pre-vote. */
  RaftMessage.Builder grant(String startId) {
    long campaign = last("v2", RaftMessage::hasVoteRequest).getVoteRequest().getCampaign();
    return reply(startId).setVote(Vote.newBuilder().setCampaign(campaign).setGranted(true));
  }

  /** Answers the latest append to a peer, as one that has its log on disk up to an index. */
  RaftMessage.Builder ack(String id, String startId, long index) {
    long serial = last(id, RaftMessage::hasAppend).getAppend().getSerial();
    return reply(startId)
        .setAck(Ack.newBuilder().setSerial(serial).setMatched(index).setDurable(index));
  }

  void receive(String id, RaftMessage.Builder message) {
    run(() -> raft.onMessage(peer(id), message.build()));
  }

  void run(Runnable action) {
    process.run(action);
    runFor(5);
  }

  void runFor(long millis) {
    world.runFor(millis * MILLIS);
  }

  RaftMessage last(String to, Predicate<RaftMessage> kind) {
    return all(to, kind).getLast();
  }

  List<RaftMessage> all(String to, Predicate<RaftMessage> kind) {
    return sent.stream().filter(s -> s.to().equals(to)).map(Sent::message).filter(kind).toList();
  }

  private RaftMessage.Builder reply(String startId) {
    return sentBy(startId, raft.term()).setAskerStartId(raft.incarnation().getStartId());
  }
}
