# A voter counts entries whose sync failed, which ext4 has not stored

- **Kind:** lost data
- **State:** narrowed
- **Found by:** the fix of review/copy-is-installed-after-its-sync-failed, whose first attempt copied the log's method and failed
- **Cases:** stores/full-disk-keeps-node-down, for a fault of the first fix

## How it showed

Not on a node, but with the log's calls on ext4 over storage that ran out for a moment. 50,000 bytes were appended, the sync failed, and they were read, written
again in place and synced without error. After a fresh mount, 46,004 of them were zeros. A voter would have acknowledged those entries after reopening.

## Cause

ext4 marks new blocks as written only when their first write succeeds. A segment that is not filled with zeros beforehand has such blocks: the first after each start, and all under bulk load.

## Fix

`LogRecovery.repair` copies the newest segment's records to a new file, and renames that over it.

At first that kept a node with a nearly full disk down, where 0.2.0 served, and the unfinished copy took the last room. Now a disk with less than twice the segment free syncs it in place and reads it
back with direct I/O. It is copied only if the device's bytes differ, and a failed copy is deleted. Skipping the copy after a clean stop was not enough, since a full disk seldom gives one.

Free space does not show a quota, so the same proof is tried after a copy has failed for lack of room.

## Tests

`FileLogTest`: `entriesWhoseSyncFailedAreInANewFileBeforeTheyCount`, `aLogOpensOnADiskWithNoRoomToCopyItsNewestSegment`, `underAHiddenQuotaALogOpensOnlyIfTheDeviceHasItsEntries` and `onAFullDiskEntriesThatOnlyTheCacheHasDoNotCountAndNoCopyIsLeft`.

## Cost

Each start copies up to one segment. The spare segment is deleted first.

## What remains

A node still needs room for the copy after a sync has really failed, and on a file system without direct I/O.
Cutting the segment where the device differs, and appending the rest again, was rejected. The difference may be damage to acknowledged entries, and a crash after the cut would make that look like a clean end.
`FileLogTest.aLogOpensOnAFullDiskAfterAFailedSync` is expected to fail.
