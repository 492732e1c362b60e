# A voter counts entries whose sync failed, which ext4 has not stored

- **Kind:** lost data
- **State:** fixed, but the fix can keep a node with a full disk down
- **Found by:** the fix of review/copy-is-installed-after-its-sync-failed, whose first attempt copied the log's method and failed
- **Cases:** none

## How it showed

Not on a node, but with the log's calls on ext4 over storage that ran out for a moment. 50,000 bytes were appended, the sync failed, and they were read, written
again in place and synced without error. After a fresh mount, 46,004 of them were zeros. A voter would have acknowledged those entries after reopening.

## Cause

ext4 marks new blocks as written only when their first write succeeds. A segment that is not filled with zeros beforehand has such blocks: the first after each start, and all under bulk load.

## Fix

`LogRecovery.repair` copies the newest segment's records to a new file, and renames that over it.

## Tests

`FileLogTest.entriesWhoseSyncFailedAreInANewFileBeforeTheyCount`.

## Cost

Each start copies up to one segment, and needs room for it. The spare segment is deleted first.

## What remains

A listener with less room than its newest segment, and no ballast, cannot start until room is made, where 0.2.0 served (`stores/full-disk-keeps-node-down` in `testing/cases`).
The fix stays, since the old bug lost data. Skipping the copy after a clean stop would mend most of this, and has not been tried.
