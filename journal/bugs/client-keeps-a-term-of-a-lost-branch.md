# A client kept the term of a lost branch

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the client, and of consensus
- **Cases:** client/client-finds-no-new-leader-after-old-disks, consensus/listener-of-a-lost-branch-stops-a-clients-writes

## How it showed

All voters went back to old disks. A client had heard term 11, itself or from a listener, and the voters were at term 3. When the leader died, the client found no other.

## Cause

[An earlier fix](client-keeps-a-term-of-an-earlier-history.md) keeps terms apart by history, but old disks keep their history's id. Within one history, the highest term stood for ever.

## Fix

Once its leader no longer answers as the leader, a client takes a lower term that most of its known voters name. From then on it ignores the old term and leader, unless a voter names them.

Late answers can look the same, and send a client back to a deposed leader. That costs a refusal, since the next answer raises the term again.

| Option | Why not |
|---|---|
| Ignore the terms of nodes that are not serving | The client may have heard the term itself |
| Lower the term of a node's read checks too | An old image of a sole founder is a majority of its own membership, and could confirm stale reads |

## Cost

None is known.

## Tests

`RestoredClusterTest.votersOnOldDisksOutvoteTheTermThatAListenerOfTheLostBranchRepeats` and `oneVoterOfALowerTermDrawsNoWrites`.
