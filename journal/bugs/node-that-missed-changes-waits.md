# A node that missed changes of voters waits until its `node.json` is corrected

- **Kind:** crash or hang
- **State:** open
- **Found by:** the simulator
- **Cases:** none

## How it showed

A listener was down or cut off while every voter that it knew was replaced and stopped. It never became ready. At format level 1, a voter that had missed two removals kept the others waiting after a power cut.

Independent model-run testing traced seed 2174, and found that no node need miss anything: two removals at level 1 and a power cut do it wherever `node.json` is read-only, as with 0.2.0.
All the excused seeds have such files (`testing/cases/found/quorum/read-only-configurations-stop-level-1`).

## Cause

The listener has no address at which a member answers, and nodes do not call listeners. The voter's `voters` names a node that the log does not, which at level 1 is also how an old log looks.

## Fix

None. The simulated operator used to correct both configurations, and no longer does. Storing the last directory would help a listener only if another that it knew is left.
Letting the voter's roll call pass would let an old, smaller cluster serve. Correct `voters` in the node's `node.json`, and restart it.

## Tests

`MissedChangesTest` has both as expected to fail. About one random run in 10,000 meets the second, and `Sweep.KNOWN_FAILURES` has those that were seen.
