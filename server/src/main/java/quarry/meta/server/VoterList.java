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
import quarry.meta.consensus.raft.Members;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.server.loop.PolledLoop;

/**
 * Keeps the voters in the configuration file, and the count of those added, equal to the committed
 * membership. The count lets a voter whose disk is an old copy refuse an old, smaller membership.
 */
final class VoterList implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(VoterList.class);
  private static final long PERIOD_MS = 250;

  private final Path configFile;
  private final PolledLoop core;
  private final VoterReplica voter;
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("voter-list", true));

  private record Contents(Set<Peer> voters, int votersAdded) {}

  /** What was last written, or tried. Belongs to the core thread. */
  private Contents tried;

  VoterList(Path configFile, NodeConfig config, PolledLoop core, VoterReplica voter) {
    this.configFile = configFile;
    this.core = core;
    this.voter = voter;
    this.tried = new Contents(Set.copyOf(config.voters()), config.votersAdded());
    writer.scheduleWithFixedDelay(
        () -> core.execute(this::compare), PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  private void compare() {
    Membership membership = voter.membershipToRecord();
    if (membership == null || writer.isShutdown()) {
      return;
    }
    List<Peer> voters =
        Members.voters(membership).stream()
            .map(member -> new Peer(member.getId(), member.getAddress()))
            .toList();
    Contents wanted = new Contents(Set.copyOf(voters), membership.getVotersAdded());
    if (!wanted.equals(tried)) {
      tried = wanted;
      writer.execute(
          () -> {
            boolean written = write(voters, wanted.votersAdded());
            core.execute(() -> voter.onRecorded(membership, written));
          });
    }
  }

  private boolean write(List<Peer> voters, int votersAdded) {
    try {
      NodeConfig.replaceVoters(configFile, voters, votersAdded);
      LOG.info("The voters are now {}", voters);
      return true;
    } catch (IOException e) {
      LOG.error(
          "In {}, set \"voters\" to {} and \"votersAdded\" to {} by hand: {}",
          configFile,
          voters,
          votersAdded,
          e.toString());
      return false;
    }
  }

  @Override
  public void close() {
    writer.shutdown();
  }
}
