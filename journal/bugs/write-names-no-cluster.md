# A write goes to another cluster or history than the one it was meant for

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the clients, and of earlier leads
- **Cases:** clients/node-forwards-writes-to-another-cluster, clients/dir-option-deletes-from-another-cluster, leads/old-history-listener-takes-writes, clients/running-consumer-never-told-of-restore

## How it showed

Once another cluster had taken a dead voter's address, a node acknowledged JSON writes that it had sent there, and `rm -r --dir` deleted that cluster's keys. A listener
of an earlier history deleted a key in the new one. After a restore onto the same addresses, a running consumer got `UNAVAILABLE` for ever.

## Cause

A client kept the first cluster and history that answered, and could not be told which to expect. It took a node of any other for dead.

## Fix

`QuarryClient.Builder.clusterId` names the cluster. Nodes, `--dir` and `up` set it. `Forwarder` puts the node's own history on each change that names none,
and answers 503 if the leader has another. Revocations and rotations, which skipped the check of cluster and history, now get it too.

A call that cannot have happened ends with `WRONG_CLUSTER` once every seed and every known voter has greeted as another cluster since the call began. "Every node that
answered" would not do: while the real cluster is down, one reused address would make consumers discard their copies.

## Tests

`ReusedAddressTest`, `TwoHistoriesTest`, `ForwarderTest`, `ForeignNodesTest`, `TlsAccessTest`.

## Cost

None.

## What remains

A consumer whose cluster is restored onto only some of its addresses still gets `UNAVAILABLE`, which now names the other cluster. It cannot tell that from an outage.
