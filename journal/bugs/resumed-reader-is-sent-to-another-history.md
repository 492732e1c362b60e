# A reader that resumes is sent to another history among its seeds

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the exit at conflicting seeds
- **Cases:** testing/cases/operator/restarted-follower-takes-the-old-history

## How it showed

A sound mirror and archiver had a seed of their own history, and one of an older history that still had a leader. Both exited with 1, and advised an `adopt` or a new archive.

- With `--later`, they did so while their own voter restarted. The archiver had survived that until it [named its history in every call](refused-mirror-never-recovers.md#fix).
- With `--resume`, some did so as they started: the mirror in 2 of 7 starts, and the archiver in 3.

The case had accepted that exit, so it could pass though neither program ever followed. It no longer does.

## Cause

Routing kept a client only to a history that it had learnt or written to. A node tells its history only to a call that names none, so a client that resumed was free to move.

## Fix

`Router` also keeps to the history that its last served read named.

Having the whole client learn that history was rejected on paper. One old cursor would then lift the refusal of two histories, and send writes to the old one.

## Tests

`SeedComparisonTest.aReaderThatResumesKeepsToItsHistoryWhileItsVotersRestart`.

## Cost

Like any other client, such a reader now hears that its cluster was created again only once most of its voters' addresses, or all its seeds, lead there.

## What remains

Nothing. Routing now [seeks a call's history from its start](../named-histories.md#a-reader-that-resumes), as `SeedComparisonTest.soDoesOneWhoseOwnSeedGreetsLast` shows. A mirror names its database's history in every call.
