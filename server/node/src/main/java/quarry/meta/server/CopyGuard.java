package quarry.meta.server;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.stream.Stream;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.server.access.Access;
import quarry.meta.server.net.NodeProbe;
import quarry.meta.storage.UnusableFolderException;

/** For a voter's folder that no start mark speaks of. It may be a copy, whose original can run. */
final class CopyGuard {
  private final NodeConfig config;
  private final Membership applied;
  private final Membership newest;

  CopyGuard(NodeConfig config, Membership applied, List<Entry> logged) {
    this.config = config;
    this.applied = applied;
    this.newest = logged.isEmpty() ? applied : HashChain.membershipOf(logged.getLast());
  }

  Membership newest() {
    return newest;
  }

  /** Calls every address that this voter is known by. */
  void refuseSecondProcess(Access access, EventLoop loop) throws UnusableFolderException {
    Stream<Peer> logged =
        Stream.of(applied, newest)
            .flatMap(membership -> membership.getMembersList().stream().map(Memberships::peer));
    List<String> addresses =
        Stream.of(logged, config.voters().stream(), Stream.of(config.self()))
            .flatMap(peers -> peers)
            .filter(peer -> peer.id().equals(config.id()))
            .map(Peer::address)
            .distinct()
            .toList();
    NodeProbe probe = new NodeProbe(config.clusterId(), access, loop);
    var answers =
        addresses.stream()
            .map(
                address -> probe.greet(address, welcome -> welcome.getNodeId().equals(config.id())))
            .toList();
    for (int i = 0; i < addresses.size(); i++) {
      if (answers.get(i).join().isPresent()) {
        throw new UnusableFolderException(
            "%s is already running at %s. A voter must run as one process; stop that one first"
                .formatted(config.id(), addresses.get(i)));
      }
    }
  }

  /**
   * An original that is paused, cut off or started later is as silent as a dead one. A majority of
   * those would go on beside their copies, and no copy can tell how many others there are or will
   * be. Release 0.1.0 did not log a voter's own address, so a log at level 1 may differ from it
   * with no move. A disk that has lost data may have lost the move, and counts no more than an
   * empty one.
   */
  void refuseMove(VoterStore.Disk disk, VoterState saved, boolean isCopy)
      throws UnusableFolderException {
    Member logged = Memberships.find(newest, config.id());
    if (disk == VoterStore.Disk.LOST || saved.getLost() || logged == null) {
      return;
    }
    if (!logged.getAddress().equals(config.advertise())
        && FormatLevel.of(newest.getFormatLevel()) > FormatLevel.FIRST) {
      throw refusal("at " + logged.getAddress());
    }
    if (isCopy) {
      throw refusal("on other files, at another path or on another machine");
    }
  }

  private UnusableFolderException refusal(String where) {
    return new UnusableFolderException(
        ("%s last ran %s, so this folder may be a copy. If the original ever runs again%s,"
                + " both sides will acknowledge writes. Stop it and delete its data folder, or make"
                + " sure that this is the only one. Then start this one once with --moved")
            .formatted(
                config.id(),
                where,
                newest.getMembersCount() == 1 ? "" : " with those of other voters that move"));
  }
}
