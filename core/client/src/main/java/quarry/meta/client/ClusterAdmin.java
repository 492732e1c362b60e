package quarry.meta.client;

import java.time.Duration;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.Bootstrap;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.Discover;
import quarry.meta.protocol.wire.GetStatus;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.ResetTime;
import quarry.meta.protocol.wire.RotateSecret;

/**
 * An operator's calls. Thread-safe. A change returns once it has committed. If its time is up
 * first, it throws {@link OutcomeUnknownException} and may still complete; asking again is
 * harmless, unless somebody has undone it meanwhile.
 */
public final class ClusterAdmin {
  private static final Duration REPEAT_GAP = Duration.ofMillis(50);

  private final Scope scope;

  ClusterAdmin(Scope scope) {
    this.scope = scope;
  }

  /** Asks one node how it is, once. Needs no leader. */
  public NodeStatus status(String address) {
    return scope.await(() -> statusAsync(address, false));
  }

  /** As {@link #status}, without blocking; with {@code tree}, also the listeners that it knows. */
  public CompletableFuture<NodeStatus> statusAsync(String address, boolean tree) {
    return scope
        .at(address)
        .withoutRetries()
        .call(
            scope.request().setGetStatus(GetStatus.newBuilder().setTree(tree)),
            (reply, from) -> NodeStatus.parseFrom(reply.getBody()));
  }

  /** Returns the status of a leader that most voters follow, and waits out an election for it. */
  public NodeStatus leaderStatus() {
    return new LeaderLookup(scope).awaitCurrent();
  }

  /** Asks any node for the leader, the voters and a sample of the listeners. */
  public Directory directory() {
    return scope.await(
        () ->
            scope.call(
                scope.request().setDiscover(Discover.getDefaultInstance()),
                (reply, from) -> Directory.parseFrom(reply.getBody())));
  }

  /**
   * A step of {@code quarry-meta bootstrap}, which also checks every other voter and records the
   * founding. Use that command, and not this call.
   *
   * @param ticket 0 to ask, or the ticket that this voter has offered, to make it a founder
   * @return the ticket of an empty voter, or 0 from any other node that has no data
   */
  public long bootstrap(String address, long ticket) {
    Scope once = scope.at(address).withoutRetries();
    return once.await(
        () ->
            once.call(
                once.request().setBootstrap(Bootstrap.newBuilder().setTicket(ticket)),
                (reply, from) -> Bootstrap.parseFrom(reply.getBody()).getTicket()));
  }

  /**
   * Adds a running, empty voter, and waits until it has caught up and counts. A cluster of one
   * voter refuses, and needs {@link #addSecondVoter}.
   */
  public void addVoter(String id, String address) {
    add(id, address, false);
  }

  /**
   * As {@link #addVoter}, and vouches that no earlier image of the sole voter's machine, with its
   * data folder and its configuration, will ever be started. It would serve as a second cluster.
   */
  public void addSecondVoter(String id, String address) {
    add(id, address, true);
  }

  private void add(String id, String address, boolean noOldImages) {
    NodeAddress.Builder voter = NodeAddress.newBuilder().setId(id).setAddress(address);
    change(
        Admin.newBuilder().setAddVoter(voter).setNoOldImages(noOldImages),
        leader ->
            leader.getVotersList().stream().anyMatch(v -> v.getId().equals(id) && !v.getJoining()));
  }

  /** Succeeds if there is no such voter. */
  public void removeVoter(String id) {
    change(
        Admin.newBuilder().setRemoveVoter(id),
        leader -> leader.getVotersList().stream().noneMatch(v -> v.getId().equals(id)));
  }

  /** Hands leadership to the given voter, or to the best follower if the id is empty. */
  public void transferLeader(String id) {
    LeaderLookup leaders = new LeaderLookup(scope);
    Predicate<String> isSuccessor =
        id.isEmpty() ? Predicate.not(leaders.awaitCurrent().getId()::equals) : id::equals;
    change(
        Admin.newBuilder().setTransferLeader(id),
        leader -> isSuccessor.test(leader.getId()) && leaders.isCurrent(leader));
  }

  /**
   * Raises the cluster's format level to the newest. It is refused while a voter is down or any
   * node runs an older release. Afterwards no older release can join, or open a node's folder.
   */
  public void upgrade() {
    change(
        Admin.newBuilder().setUpgrade(FormatLevel.NEWEST),
        leader ->
            leader.getFormatLevel() >= FormatLevel.NEWEST && leader.getUnloggedRevocations() == 0);
  }

  /**
   * Logs the fingerprint of a new root secret for tokens and S3 keys.
   *
   * @param overlap how much longer those of the present secret are accepted
   */
  public void rotateSecret(String fingerprint, Duration overlap) {
    RotateSecret.Builder rotation =
        RotateSecret.newBuilder().setFingerprint(fingerprint).setOverlapMs(overlap.toMillis());
    send(Admin.newBuilder().setRotateSecret(rotation).build());
  }

  /**
   * Hands the cluster a signed list of revoked credentials, and returns once a majority of the
   * voters that are not revoked have stored it. It is also logged.
   */
  public void revoke(String signedList) {
    Admin action = Admin.newBuilder().setRevocations(signedList).build();
    long deadline = System.nanoTime() + scope.options().timeoutNanos();
    try {
      send(action);
    } catch (OutcomeUnknownException doubt) {
      repeatUntil(deadline, action, doubt);
    }
  }

  /** A leader that has revoked itself cannot confirm it, and the next one can. */
  private void repeatUntil(long deadline, Admin action, OutcomeUnknownException doubt) {
    for (long left; (left = deadline - System.nanoTime()) > 0; ) {
      try {
        new ClusterAdmin(scope.withTimeout(Duration.ofNanos(left))).send(action);
        return;
      } catch (OutcomeUnknownException again) {
        if (Thread.currentThread().isInterrupted()) {
          throw again;
        }
        LockSupport.parkNanos(REPEAT_GAP.toNanos());
      } catch (QuarryException refusal) {
        doubt.addSuppressed(refusal);
        throw doubt;
      }
    }
    throw doubt;
  }

  /** Returns the storage classes that puts may name, in order. */
  public SortedSet<String> storageClasses() {
    String leader = leaderStatus().getLeader().getAddress();
    SortedSet<String> classes = new TreeSet<>(StorageClasses.OF_S3);
    // Once this read is answered, the leader has applied every change that was acknowledged.
    new Session(scope.at(leader)).readIndex();
    classes.addAll(status(leader).getStorageClassesList());
    return classes;
  }

  /** Lets puts name this storage class. Succeeds if they already may. */
  public void addStorageClass(String name) {
    send(Admin.newBuilder().setAddStorageClass(Utf8.checked(name)).build());
  }

  /** Refuses later puts that name this class, which is not one of S3's. Objects keep it. */
  public void removeStorageClass(String name) {
    send(Admin.newBuilder().setRemoveStorageClass(Utf8.checked(name)).build());
  }

  /**
   * Sets the log's time back to the voters' clocks, if it is ahead of them, and says what was done.
   * Records keep the times that they have.
   */
  public String resetTime() {
    return resetTime(false);
  }

  /**
   * As {@link #resetTime()}.
   *
   * @param wereRight the clocks were right throughout, so provisional periods become exact even
   *     after several jumps or restarts. If the clocks have gone back, it covers the time until the
   *     restart that explains that, and is refused unless the status offers it
   */
  public String resetTime(boolean wereRight) {
    ResetTime.Builder reset = ResetTime.newBuilder().setWereRight(wereRight);
    return send(Admin.newBuilder().setResetTime(reset).build()).getMessage();
  }

  private void change(Admin.Builder action, Predicate<NodeStatus> isShown) {
    new AdminChange(scope, action, isShown).run();
  }

  Reply send(Admin action) {
    return scope.await(() -> scope.call(scope.request().setAdmin(action), (reply, from) -> reply));
  }
}
