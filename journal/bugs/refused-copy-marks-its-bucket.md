# A refused copy stopped readers of the change stream

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the write path

## How it showed

A bucket's first write under a new leader was a copy, which its quota refused. Later plain puts were logged as changes to shared blobs, and readers without the object model could never get past them.

## Cause

`BucketAccounts.load` read the bucket's sharing mark through the transaction, which already held the copy's own mark. The transaction was dropped, and the account was kept.

## Fix

An account is loaded from the rows as they were before the write. The rule is that whatever a leader keeps in memory follows from the log.

The other things that a decision touches were read for the same mistake. `BucketRows` takes only decided values. A write's `ReadSet` ends with the write. Settings, sessions and versions stay in the transaction until it commits.

Entries that 0.4.0 has already logged so stay as they are. Their readers need `objectModel`.

## Cost

None.

## Tests

`RefusedWritesTest` gives the same random writes, many of them refused, to a leader that keeps its memory and to one that restarts after each. Their answers and changes must agree, so it also guards any cache that is added later.
