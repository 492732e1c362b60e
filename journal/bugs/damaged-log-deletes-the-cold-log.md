# One flipped bit in the recent log deleted the whole cold log

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run test of real processes
- **Cases:** latest/flipped-bit-deletes-the-cold-log

## How it showed

One bit flipped in a recent entry of the only node with a long log. At its next start the node deleted all four sound segments of its cold log, and logged nothing about them.
An archiver that had been down got a permanent gap.

## Cause

A damaged log is set aside, and a new one is made at index 0. `ColdLog` deleted every segment that ended after the log's base, because until then such a file could only be a link left by a crash.

## Fix

Those segments are kept as detached. A reader gets them only if its cursor's hash is the one that they follow, so they may even be of another log.

Keeping them was not enough. `ColdLog` had one sorted map and one index up to which all was detached, which assumes that no two segments overlap. Three more things would have gone wrong:

- A node that lost its store too replays the log from 0, and trims it into segments that overlap the kept ones, sometimes under the same name. Joined and detached segments are now two sets, and a detached one goes once joined ones cover it.
- A new log numbers its files from 1 again, and a read tried the log's file with the segment's number first. It now does so only while the link is still to be made.
- A kept segment may end exactly where the log starts afresh, with another hash. It is deleted then, since a later start would join it to the log.

The entries of the damaged log itself [are served since 0.5.0](flipped-bit-leaves-a-gap.md).

## Tests

Four in `ColdLogTest`, from `itOutlastsTheLossOfTheLog` on. The simulator has no cold log.

## Cost

None. The kept segments count toward the same retention.
