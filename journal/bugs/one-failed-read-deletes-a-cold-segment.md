# One failed read deletes a segment of the cold log

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of disks
- **Cases:** disks/one-failed-read-deletes-a-cold-segment

## How it showed

After one EIO the node deleted a sound segment, and an archiver that was behind recorded a gap that no node could fill.

## Cause

`ColdLog.read` gave a segment up after any error of a read.

## Fix

A segment goes at once only if it is missing, short or fails a checksum. After other errors the reader is told to try again. The segment goes once the same entry has failed ten times, a second or more apart.

Counting failures alone was rejected, since `LogStart` asks again at once. Never giving up was rejected too: an archiver would wait at a bad sector for ever.

## Cost

A real bad sector delays its reader by about ten seconds.

## Tests

`ColdLogTest`: `aFailedReadDeletesNothing` and `anEntryIsGivenUpOnlyAfterFailingInTenDifferentSeconds`.
