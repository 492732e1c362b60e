# An upgrade hides a kept log from the archiver

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of the fix for kept logs
- **Cases:** testing/cases/stream/upgrade-hides-a-kept-log

## How it showed

A listener of 0.4.0 copied a checkpoint, and kept the only log with 40 acknowledged puts. It was upgraded, and an archiver that was behind then recorded a gap. There was no election and no disk fault.
With the listener left on 0.4.0, the archive got them. A JSON cursor got all 40 puts either way.

## Cause

[The fix for lost branches](kept-log-gives-a-lost-branch.md#fix) brought it. A stretch that 0.4.0 kept names no membership, so unless it holds one, only the era of a cursor can prove it.
An archive stores no era with its position, so it sends none. By reading, the same holds for Ledgerview, for a Java session that has already seen a later index, and for every cursor below format level 3.

## Fix

A reader's position was committed in its history. A history forks only where its voters go back to old disks, and their leader then names a new start right after its barrier. Nodes have recorded such restarts since 0.3.0.
So if there is none between the founding and the position, the position is in the present log, and has that log's era. `Lineage.onlyEraAt` gives that era to a cursor that names the history and has a hash. The proof is unchanged.

A restart of processes alone names no start, and a restart after the position does not matter. A reader with `include_detached` gets no era, since its hash may be of any log.

These were rejected:

- Storing the era with each position. A position that 0.4.0 stored would still have none.
- Giving every cursor the present era. An archiver that stopped within a lost branch would get the rest of it, once the fork is trimmed.
- Following the hashes into another node's log. A log is kept because no other could continue it, so they seldom meet.

## Tests

`ChangeFeedTest.aStoredHashGetsItsEraFromAHistoryThatHadNotForkedByThen` fails without the fix. `LineageTest.anIndexHasOnlyOneEraUntilTheVotersMayHaveGoneBack` and `DetachedProofTest.butNeverALostBranch` check its limit.

The case was wrong to allow no gap at all, and its control failed too: the voter had trimmed entries that the listener never had. It now finds how far the nodes of 0.4.0 give every entry, and allows no gap before that. It also waits for the first base.

## Cost

The node relies on every fork having such a restart at once. That is [untrue if an old disk has uncommitted writes](archiver-goes-on-in-a-lost-branch.md).

## What remains

[A kept segment now proves itself](../kept-segments-prove-themselves.md). The fix and tests above are gone, since they [served a lost branch](archiver-goes-on-in-a-lost-branch.md).
A log that 0.4.0 kept is therefore withheld unless it holds a membership. Nothing in it tells it from a lost branch of the same term. Let archivers and mirrors catch up before the nodes are upgraded.
