package quarry.meta.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.VoterReplica;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.server.loop.PolledLoop;

/**
 * Keeps the voters in the configuration file equal to the committed membership. After a power cut
 * an election waits for every voter named there, because an old disk holds an old membership.
 */
final class VoterList implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(VoterList.class);
  private static final long PERIOD_MS = 250;

  private final Path configFile;
  private final VoterReplica voter;
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("voter-list", true));

  /** Belongs to the core thread. */
  private Set<Peer> written;

  VoterList(Path configFile, List<Peer> configured, PolledLoop core, VoterReplica voter) {
    this.configFile = configFile;
    this.voter = voter;
    this.written = Set.copyOf(configured);
    writer.scheduleWithFixedDelay(
        () -> core.execute(this::compare), PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  private void compare() {
    RaftStatus raft = voter.raftStatus();
    // Only a voter that has just confirmed its state is sure not to be replaying an old change.
    if (raft == null
        || !raft.verified()
        || !raft.membershipCommitted()
        || !voter.gate().isServing()) {
      return;
    }
    List<Peer> voters =
        raft.membership().getMembersList().stream()
            .filter(member -> !member.getJoining())
            .map(member -> new Peer(member.getId(), member.getAddress()))
            .toList();
    if (!written.equals(Set.copyOf(voters)) && !writer.isShutdown()) {
      written = Set.copyOf(voters);
      writer.execute(() -> write(voters));
    }
  }

  private void write(List<Peer> voters) {
    try {
      NodeConfig.replaceVoters(configFile, voters);
      LOG.info("The voters are now {}", voters);
    } catch (IOException e) {
      LOG.error("Set \"voters\" in {} to {} by hand: {}", configFile, voters, e.toString());
    }
  }

  @Override
  public void close() {
    writer.shutdown();
  }
}
