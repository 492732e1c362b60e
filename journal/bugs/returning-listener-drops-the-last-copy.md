# A returning node drops the only copy of a gap's entries

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the archive's fixes
- **Cases:** archive5/returning-listener-drops-the-gaps-entries

## How it showed

The only node with the entries of an archive's gap was started after the others' logs had passed its own end. It copied a checkpoint, and the gap
stayed for good. The namespace is whole; what is lost is the history of those changes.

## Cause

`ChangeFeed` answers only behind the read gate, which is shut until the checkpoint is in. Installing it clears the log and the cold log.

## Fix

None was built. Serving before the gate opens falls short: it races the copy, and the archiver asks only once a minute. The node must keep its
committed segments as a detached stretch of the cold log, or the archiver must read a stopped node's folder. The first changes how a log is
recovered and trimmed, and the second is a new command. The runbook now says to copy such a node's folder before it starts.

## Tests

`ReturningListenerTest.itServesThemThoughItHasToCopyACheckpoint`, which is expected to fail. Its sibling passes without the checkpoint.

## Cost

None.

## What remains

All of it. No command fills a gap from the copied folder, though `backup --data-dir` gives the namespace at its end.
