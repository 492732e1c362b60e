# A stalled put of the example store could name a freed blob

- **Kind:** lost data
- **State:** fixed
- **Found by:** the project's own notes on [holding a blob](../staging-a-blob.md)

## How it showed

By reading. A writer stalled just after it had found its upload open. The bucket was deleted, which freed the blob, and was made again without counts. Over 15 minutes later the put was taken. Its caller got 504, but the record named a deleted file.

## Cause

Nothing bounded the time between the check and the commit. The leader remembers a freed location for 15 minutes, and after that only a bucket that counts blobs refuses it.

## Fix

The commit's deadline is fixed first, and gives it 5 s. If the check is then ten minutes old, it is repeated. So the leader still remembers any free that came after the check.

Always checking after the deadline is fixed would need no age. But an election during that read would use up the 5 s, and the caller would have to send its body again.

## Test

`ObjectStoreMishapsTest.aPutThatStallsUntilTheLeaderHasForgottenItsFreedBlobIsNotSent`. A leader of 0.5.0, under which a plain bucket takes a freed location at once, stands in for the 15 minutes.

## Cost

One read, for a writer that has stalled.

## Earlier leaders

The rule needs a leader that refuses freed locations. Under an earlier one this is [the known limit of an upgrade](copier-names-a-freed-blob.md#what-remains), so the nodes are upgraded before the store.
