# Founding a cluster with one start command

## The problem

`node --create` was needed at a voter's first start, and was fatal at its second. So no pod template or systemd unit fitted both. The manual had operators start
each voter by hand, press Ctrl-C, and then enable the unit. Forgetting the flag left a cluster that took itself for one that had lost its disks.

That last behaviour is right. Five empty disks are either a new cluster or a disaster, and no voter can tell which. Founding a cluster after a disaster
answers 404 for two billion keys, and a collector that believes it deletes their data.

## Options

| Option | Verdict |
|---|---|
| Voters found a cluster when all are empty, as with etcd's `initial-cluster-state=new` left in a unit | Rejected: it is the disaster above |
| An init container or Helm hook runs `--create` once | Rejected: "once" is remembered by the volumes or by the Helm release, and both are lost with a namespace |
| An empty voter waits on a small server of its own, with its folder untouched | Rejected: a voter with a replaced disk starts the same way, and must join its peers. So it needs the whole node anyway |
| The empty voter runs as today, and an operator's request makes it a founder | Chosen. No rule of elections changes |

## How it works

1. The command asks every voter, and every seed, for a ticket. A node refuses if it has any trace of a cluster: a term, an applied entry, a watermark, `votersAdded`,
   or a node in its directory that has data. An empty voter's ticket is random, and lasts until it reopens its folder.
2. The command writes the tickets to `CLUSTER.founded` in the admin's credential folder.
3. It hands each voter its ticket. The voter closes its folder, checks on the disk that it still has seen no term, and replaces its `voter` file with a founder's.

The check in step 3 comes after the close for a reason. Three founders and two empty voters can already elect a leader. An empty voter that has voted by then must not forget
that vote, so it stays as it is, and catches up like any voter with a new disk.

Our first sketch deleted the folder and ran `--create` on it. A kill in between would have left a folder that refuses to start, in a pod that nobody can enter.
An empty voter's log and store already equal a founder's, so replacing one file does it.

Our first record had two states, begun and done, and a begun founding could be run again. That is unsafe: the command dies before "done", the cluster serves for a year, and the record
still says "begun". The tickets need no such state. The first election needs every voter, so while one voter still offers a recorded ticket, the cluster has never served.

## Limits

A second founding goes through only if every voter's data and watermark are gone, no listener with data is in reach, and the command runs with a copy of the credential
that lacks the record, [on another machine and within three days of `init`](bugs/bootstrap-founds-a-lost-cluster.md). It then makes another history, which the old listeners, cursors and views refuse.

Two operators who run it together get the same tickets, and found the same cluster.

## The chart

| Question | Answer |
|---|---|
| Where does the watermark go, when `node.json` is in a Secret? | It went only to `/dev/shm`, which a pod loses. Restoring all data volumes from snapshots, which is what backup tools for Kubernetes do, would have lost writes silently. So there is `--watermark-dir` and a second volume. Copying `node.json` to that volume would also have kept `voters` current, but a changed Secret would then have been ignored |
| One StatefulSet, or one for each voter? | One for each gives every pod only its own key, but `helm upgrade` would restart them all together. We chose one. [A voter's container now gets only its own key](bugs/voters-pods-share-their-keys.md), but to answer the theft of a machine, revoke all |
| How is it tested with no container engine? | `testing/chart` runs the rendered containers under bubblewrap, each pod in a network namespace of its own |

The rendered chart once passed a strict server-side dry run on kube-apiserver 1.34.3, with no warning from the `restricted` pod security level. That check is not part of CI.
