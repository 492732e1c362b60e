package quarry.meta.client;

import java.util.concurrent.CompletableFuture;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.Discover;
import quarry.meta.protocol.wire.GetStatus;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.NodeStatus;

/**
 * An operator's calls. Thread-safe. A change is never repeated after an attempt that may have made
 * it: the call throws {@link OutcomeUnknownException}, and the status tells how things stand.
 */
public final class ClusterAdmin {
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

  /** Asks any node for the leader, the voters and a sample of the listeners. */
  public Directory directory() {
    return scope.await(
        () ->
            scope.call(
                scope.request().setDiscover(Discover.getDefaultInstance()),
                (reply, from) -> Directory.parseFrom(reply.getBody())));
  }

  /** Adds a running, empty voter. It counts once it has caught up and is verified. */
  public void addVoter(String id, String address) {
    run(Admin.newBuilder().setAddVoter(NodeAddress.newBuilder().setId(id).setAddress(address)));
  }

  public void removeVoter(String id) {
    run(Admin.newBuilder().setRemoveVoter(id));
  }

  /** Hands leadership to the given voter, or to the best follower if the id is empty. */
  public void transferLeader(String id) {
    run(Admin.newBuilder().setTransferLeader(id));
  }

  /** Hands the cluster a signed list of revoked credentials, which spreads to every node. */
  public void revoke(String signedList) {
    run(Admin.newBuilder().setRevocations(signedList));
  }

  private void run(Admin.Builder action) {
    scope.await(() -> scope.call(scope.request().setAdmin(action), (reply, from) -> reply));
  }
}
