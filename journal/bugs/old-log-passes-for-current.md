# An old log with higher file numbers passed for current

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the safety promises
- **Cases:** safety/old-log-put-back-passes-for-current, safety/old-copy-of-peers-log-passes-for-current

## How it showed

One voter of three got back an earlier `log` of its own, or a copy of a peer's, with no reboot. It stayed verified, and elected a leader with a voter that had missed
20 acknowledged writes. They were gone.

## Cause

The start mark remembered the log by a counter: the segment's number and an offset. That starts again in every new log and rises at every start, so another log could be ahead of it.

## Fix

The mark also names the segment's random salt, and the log must have that segment up to that offset (`Recovery.judge`, `FoundLog`). One process writes a segment, and never
rewrites it, so this proves all that came before. The writer tells the mark before it deletes any segment, so a sound log always has the marked one.

An entry's index and hash were rejected for this: a follower's last entry may rightly be replaced just before a crash.

A folder that is behind its own start's mark is now lost at any path. It used to be only unproven at another, though it had forgotten as much.

## Tests

`ReplicaStorageTest.anotherLogIsLostThoughItHasCountedFurther`, `OldFoldersTest.aPeersOldLogThatHasCountedFurtherDoesNotCount`, and the simulator's harm `LOG_SWAPPED`.
`QuorumModelTest` has no files, and already assumes that a start which forgets draws a new id.

## Cost

Nine bytes in the mark, which earlier releases ignore.

## Marks of 0.1.0 and 0.2.0

These have no salt, so the start that upgraded a voter still went by the counter. Such a mark can now condemn a log, but vouches for none, and the voter starts as after a reboot.
Those releases stop to upgrade, so the cost is one roll call. `ReplicaStorageTest.aMarkThatNamesNoLogVouchesForNone` failed before.
