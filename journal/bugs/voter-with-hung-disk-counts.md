# A voter whose disk hangs counts as sound

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of the replicated core, and of monitoring
- **Cases:** consensus/remove-counts-voter-with-hung-disk, user/hung-disks-stop-writes-with-no-alert

## How it showed

With one disk of three hung, `voter remove` of a sound voter was logged, and stopped all writes. With most disks hung, no write could commit, yet `status` exited
with 0, `spare_voters` was 1, and no alert was pending.

## Cause

`Followers.isReachable` was satisfied by the ack of any heartbeat.

## Fix

It now also requires that the voter has not gone 1 s without getting or storing an entry that it lacks. Removals, promotions, successors, revocations, `status`
and `spare_voters` all go by it. `status` and the refusals say which of the two has stopped. The leader times its own disk in the same way,
for when no other voter can take over.

## Tests

`StalledVotersTest`: `aVoterWhoseDiskHangsCountsForNoRemovalAndNoHandover`, `aSoleVoterSaysThatItsOwnDiskHangs` and `aLeaderStaysWhileMostDisksHangAndSaysWhichDo`.

## Cost

A voter whose syncs take over 1 s counts only now and then, so a change of voters may have to be asked for again.

## What remains

`status` and `spare_voters` show a hung disk only a second after it is owed an entry, which takes up to 2 s in an idle cluster. [A removal waits for that](removal-counts-a-disk-that-just-hung.md).
Only time tells a hung disk from a slow one, so a report could be exact only by waiting as long. `StalledVotersTest.anIdleClustersStatusShowsAHungDiskWithinASecond` is expected to fail.
