# A node that missed changes of voters waits until its `node.json` is corrected

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** the simulator
- **Cases:** none

## How it showed

A listener was down or cut off while every voter that it knew was replaced and stopped. It never became ready. At format level 1, a voter that had missed two removals kept the others waiting after a power cut.

Seed 52857 of `--voters` at `c4899580` is such a listener. l5 restarts at 0.43 s with an empty log and knows only v1, which it cannot reach. v2 is added, and v1 is removed and stopped at 0.81 s.
Other listeners still ask l5 to feed them, but only with requests sent before the faults end. Asking such callers in return was not built: an empty listener cannot tell whether they are of its voters' history.

## Cause

The listener has no address at which a member answers, and nodes do not call listeners. The voter's `voters` names a node that the log does not, which at level 1 is also how an old log looks.

## Fix

A second removal at level 1 [now waits for the voters that lack the first](second-removal-at-level-1-stops-roll-call.md), unless its own voter is down too. The listener has no fix. The simulated operator used to correct both configurations, and no longer does. Storing the last directory would help a listener only if another that it knew is left.
Letting the voter's roll call pass would let an old, smaller cluster serve. Having every removal wait would let dead voters keep each other from being removed. Correct `voters` in the node's `node.json`, and restart it.

## Tests

`MissedChangesTest` has both as expected to fail, the second with three of seven voters down, and with three of five during overlapping removals. At level 2, a voter that missed two removals, of working or of dead voters, holds nobody up.

## In 0.4.0

The voter's half went with [the end of support for old programs](../old-releases.md), since no cluster serves at level 1. The listener's half remains.

## In 0.5.0

A listener [also remembers four other listeners](killed-listener-forgets-voters.md), and finds the new voters through any that is left. It still waits if every node that it knew has gone.

No choice of parent can mend that, since no address that it has leads to the cluster. Voters would have to store every listener and call it, which was not built.
That would still miss a listener whose first contact died with the old voters. A seed that is a DNS name avoids it.
`MissedChangesTest.aListenerFindsTheNewVoterThoughTheRemovedOneHasStopped` is expected to fail.
