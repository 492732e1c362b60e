# A restored `node.json` from before two removals stops a roll call at format level 1

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** the simulator
- **Cases:** none

## How it showed

Nobody was elected after a power cut, and `status` said that one voter's configuration "records a voter that this log does not know". Nothing was lost. Three seeds met it at `c4899580`, the first two with `--voters`.

| Seed | Schedule |
|---|---|
| 462459 | v1 and v2 of five are removed by 1.3 s. At 1.4 s v5 returns on an old disk, with the configuration that lists all five. It is not verified again before v3 loses power at 2.5 s, so a roll call is needed |
| 183097 | v4 and v2 of four are removed by 2.1 s. At 2.2 s v1 starts to leave, and v3, now the only voter, is killed. At 4.4 s v1 gets back the configuration that lists all four. v3 loses power at 5.5 s, and its roll call needs v1 |
| 511213 | v3's folder is moved at 4.1 s. v5 and v2 of five are removed by 18.5 s. At 38.2 s v3 goes back once more to a folder that it left, whose configuration lists all five, while v1 and v4 need a roll call |

## Cause

At level 1, a configuration that names a voter which the log does not is how an old log looks, and only the last removed voter is excused (`RollCall.isOutdated`).
A second removal [waits until no configuration lists the first](second-removal-at-level-1-stops-roll-call.md), but a restore brings the name back. A voter rewrites its file only once it is verified, which takes a leader.

`docs/concepts/guarantees.md` asks for a current `voters` list when a disk is restored at level 1, unless the watermark is kept. The simulator does not keep to that: `DiskFaults.restoreConfiguration` takes a configuration for old only
by its `votersAdded`, and the watermark is often lost with it. But the cluster stops with the watermark too.

## Fix

None. Excusing every removed voter [loses writes](second-removal-at-level-1-stops-roll-call.md#fix). Ignoring the list of a voter that knows its disk to be old would drop the one guard that outlives that disk.

## Tests

`RestoredConfigurationTest` has it as expected to fail, with the watermark kept. It also shows that one removal, or level 2, does no harm, and that the correction below works.

## Cost

None.

## What remained in 0.3.0

All of it, until `upgrade` has run. Correct `voters` in the `node.json` that `status` names, and restart that voter.

## Fixed in 0.4.0

The sections above describe 0.3.0. The bug went with [the end of support for old programs](../old-releases.md). No cluster serves at level 1, and `RestoredConfigurationTest` shows that level 2 is not affected.
If an old release left such a `node.json`, the first election of the upgrade waits, and `status` names the voter and the list to give it (`FirstElectionTest`, `ClusterFixtureTest`).
`FirstElectionTest.aConfigurationThatListsALongRemovedVoterStopsNoRollCall` is expected to fail.
