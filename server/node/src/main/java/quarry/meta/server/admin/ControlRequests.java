package quarry.meta.server.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.replica.ConfirmedRequest;
import quarry.meta.consensus.replica.VoterReplica;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.server.loop.PolledLoop;
import quarry.meta.server.status.DiscoveryReplies;
import quarry.meta.server.status.NodeUsage;
import quarry.meta.server.status.StatusReporter;

/** Answers status, discovery and operators' requests, on the core thread. Safe on any thread. */
public final class ControlRequests implements RequestHandler {
  /** Keeps a crowd of callers from delaying the replica's own work. One credential gets half. */
  private static final int MAX_QUEUED = 512;

  /** Five seconds in all. A leader without a quorum steps down well before that. */
  private static final int MAX_REPEATS = 500;

  private static final long REPEAT_MS = 10;

  private static final Reply IN_DOUBT =
      Replies.error(
          ErrorCode.OUTCOME_UNKNOWN, "the change was logged, but may never commit; ask again");
  private static final Reply UNCONFIRMED =
      Replies.unavailable("this voter cannot confirm that it still leads; nothing was changed");
  private static final Reply OPPOSED =
      Replies.unavailable("the opposite change of that voter is under way");
  private static final Reply PONG = Replies.ok(0);
  private static final Reply OVERLOADED = Replies.unavailable("too many status requests");

  private final PolledLoop core;
  private final StatusReporter reporter;
  private final DiscoveryReplies discovery;
  private final ClusterLevel level;
  private final LoggedAdmin logged;
  private final NodeUsage usage;
  private final @Nullable VoterReplica voter;
  private final Probes probes;
  private final Places queued = new Places(MAX_QUEUED);

  /** First requests that this node is seeing through, though their callers may have gone. */
  private final List<Admin> unanswered = new ArrayList<>();

  public ControlRequests(
      PolledLoop core,
      StatusReporter reporter,
      DiscoveryReplies discovery,
      ClusterLevel level,
      LoggedAdmin logged,
      NodeUsage usage,
      @Nullable VoterReplica voter) {
    this.usage = usage;
    this.level = level;
    this.logged = logged;
    this.core = core;
    this.reporter = reporter;
    this.discovery = discovery;
    this.voter = voter;
    this.probes = new Probes(core, this::statusReply);
  }

  @Override
  public void handle(Call call) {
    Request request = call.request();
    if (probes.offer(call) || (request.hasAdmin() && logged.start(request, naming(call::finish)))) {
      return;
    }
    String credential = call.credential();
    if (request.getDiscover().getPing()) {
      call.finish(PONG);
    } else if (!queued.take(credential)) {
      call.finish(OVERLOADED);
    } else {
      core.execute(
          () ->
              answer(
                  request,
                  reply -> {
                    queued.giveBack(credential);
                    call.finish(reply);
                  }));
    }
  }

  /** A refusal that names the leader, if one is known. */
  public Reply notLeader() {
    return discovery.notLeader();
  }

  private Consumer<Reply> naming(Consumer<Reply> done) {
    return reply -> done.accept(reply.getError() == ErrorCode.NOT_LEADER ? notLeader() : reply);
  }

  private void answer(Request request, Consumer<Reply> done) {
    if (request.hasGetStatus()) {
      done.accept(statusReply(request));
    } else if (request.hasDiscover()) {
      done.accept(Replies.ok(reporter.appliedIndex(), discovery.directory()));
    } else if (voter == null) {
      done.accept(notLeader());
    } else if (unanswered.stream().anyMatch(earlier -> areOpposite(earlier, request.getAdmin()))) {
      done.accept(OPPOSED);
    } else if (request.getAdmin().hasRepeatSince()) {
      // Repeats may come for hours, and must not keep out the removal that would end them.
      begin(voter, request.getAdmin(), done);
    } else {
      unanswered.add(request.getAdmin());
      begin(voter, request.getAdmin(), done.andThen(_ -> unanswered.remove(request.getAdmin())));
    }
  }

  private static boolean areOpposite(Admin one, Admin other) {
    return (one.hasAddVoter() && one.getAddVoter().getId().equals(other.getRemoveVoter()))
        || (other.hasAddVoter() && other.getAddVoter().getId().equals(one.getRemoveVoter()));
  }

  private void begin(VoterReplica voter, Admin admin, Consumer<Reply> done) {
    // This node repeats the request too, until it has seen it through.
    RaftStatus raft = voter.raftStatus();
    long since = admin.hasRepeatSince() || raft == null ? admin.getRepeatSince() : raft.lastIndex();
    Supplier<AdminResult> change = () -> administer(voter, admin, since);
    if (admin.hasTransferLeader()
        && !admin.getTransferLeader().equals(voter.status().self().getId())) {
      // A leader that cannot confirm anything must still be able to hand over.
      seeThrough(change, change.get(), 0, done);
    } else if (admin.hasRemoveVoter()) {
      confirm(voter.removalOnceConfirmed(change), change, 0, done);
    } else {
      confirm(voter.onceConfirmed(change), change, 0, done);
    }
  }

  private void confirm(
      ConfirmedRequest request, Supplier<AdminResult> change, int waits, Consumer<Reply> done) {
    AdminResult verdict = request.ask();
    if (verdict != null) {
      seeThrough(change, verdict, 0, done);
    } else if (waits < MAX_REPEATS) {
      soon(() -> confirm(request, change, waits + 1, done));
    } else {
      done.accept(UNCONFIRMED);
    }
  }

  private void soon(Runnable task) {
    var _ = core.eventLoop().schedule(() -> core.run(task), REPEAT_MS, TimeUnit.MILLISECONDS);
  }

  /** Asks until a change that was logged is committed. From then on no refusal proves anything. */
  private void seeThrough(
      Supplier<AdminResult> change, AdminResult verdict, int repeats, Consumer<Reply> done) {
    boolean underWay =
        verdict.outcome() == AdminResult.Outcome.PENDING
            || (verdict.outcome() == AdminResult.Outcome.BUSY && repeats > 0);
    if (underWay && repeats < MAX_REPEATS) {
      soon(() -> seeThrough(change, change.get(), repeats + 1, done));
    } else {
      boolean certain = repeats == 0 || verdict.outcome() == AdminResult.Outcome.ACCEPTED;
      done.accept(certain ? reply(verdict) : IN_DOUBT);
    }
  }

  private Reply statusReply(Request request) {
    long index = reporter.appliedIndex();
    return Replies.ok(index, usage.describe(status(request.getGetStatus().getTree()), request));
  }

  private NodeStatus status(boolean withTree) {
    NodeStatus status = logged.describe(reporter.status(withTree));
    return withTree
        ? status.toBuilder().addAllMissingListeners(discovery.missingListeners()).build()
        : status;
  }

  private AdminResult administer(VoterReplica voter, Admin admin, long sinceIndex) {
    boolean adding = admin.hasAddVoter();
    String id = adding ? admin.getAddVoter().getId() : admin.getRemoveVoter();
    if (!id.isEmpty() && voter.mayBeUndone(id, adding, sinceIndex)) {
      return new AdminResult(
          AdminResult.Outcome.REFUSED,
          "%s may have been %s since this was first asked for. Look at the status, and ask again"
              .formatted(id, adding ? "removed" : "added"));
    }
    return switch (admin.getActionCase()) {
      case ADD_VOTER -> add(voter, admin);
      case REMOVE_VOTER -> voter.removeVoter(admin.getRemoveVoter());
      case TRANSFER_LEADER ->
          voter.transferLeadership(
              admin.getTransferLeader().isEmpty() ? null : admin.getTransferLeader());
      case UPGRADE -> level.raise(voter, admin.getUpgrade());
      case REVOCATIONS, ROTATE_SECRET ->
          new AdminResult(AdminResult.Outcome.REFUSED, "this cluster has no credentials");
      case ADD_STORAGE_CLASS, REMOVE_STORAGE_CLASS, RESET_TIME, ACTION_NOT_SET ->
          new AdminResult(AdminResult.Outcome.REFUSED, "no action was given");
    };
  }

  /**
   * An image of a sole voter's machine is that voter after a power cut, in all that it can see. It
   * must serve then, so it would also serve beside the cluster that has grown from it.
   */
  private static AdminResult add(VoterReplica voter, Admin admin) {
    Peer newcomer = new Peer(admin.getAddVoter().getId(), admin.getAddVoter().getAddress());
    RaftStatus raft = voter.raftStatus();
    if (raft != null
        && raft.role().equals("leader")
        && !admin.getNoOldImages()
        && Memberships.voters(raft.membership()).size() == 1
        && raft.membership().getMembersList().stream()
            .noneMatch(member -> member.getId().equals(newcomer.id()) && !member.getLeaving())) {
      return new AdminResult(
          AdminResult.Outcome.REFUSED,
          ("%s is the only voter. An image of its machine from before this change would serve as a"
                  + " second cluster, and lose writes. Delete every copy that has both its data"
                  + " folder and its node.json, take none until the voter is added, and ask again"
                  + " with --no-old-images (noOldImages). Or restore a backup into a new cluster")
              .formatted(Memberships.voters(raft.membership()).getFirst().getId()));
    }
    return voter.addVoter(newcomer);
  }

  private Reply reply(AdminResult verdict) {
    return switch (verdict.outcome()) {
      case ACCEPTED ->
          Reply.newBuilder()
              .setIndex(reporter.appliedIndex())
              .setMessage(verdict.message())
              .build();
      case PENDING -> IN_DOUBT;
      case NOT_LEADER -> notLeader();
      case BUSY -> Replies.unavailable(verdict.message());
      case REFUSED -> Replies.error(ErrorCode.INVALID_ARGUMENT, verdict.message());
    };
  }
}
