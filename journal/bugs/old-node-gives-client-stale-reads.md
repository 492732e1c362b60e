# A node of 0.1.0 gives the Java client stale scans and changes

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** the fault rig's upgrade run, seed 303014219
- **Cases:** none

## How it showed

During a rolling upgrade, 43 default reads missed writes that had been acknowledged. The rig was then made to excuse them.

## Cause

Release 0.1.0 makes no check before a read of changes, a scan or the closing of a pin, unless the request bounds its staleness. It does check for `readIndex`; the rig records other reads as reads of an index too.

## Fix

`NettyConnection` gives these requests a bound of zero on a connection to such a node, unless they have a bound or scan a pin. The node then waits for a check that begins after the request has arrived.
A `min_index` from another node's check would cost a second round trip, and avoiding old nodes fails while all are old.

So a page of changes from behind the session now means another history at an old node too. The client used to ask again.

The rig excuses only what a node of 0.1.0 itself answers to a JSON or S3 caller.

## Tests

`OldNodeReadsTest` on the real release, `OldNodeFreshnessTest`, `QuarryClientTest.changesFromBehindTheSessionMeanAnotherHistoryEvenAtAnOldNode`, `ClocksAndReleasesTest`.

## Cost

Such reads wait for a check at an old node, as they do at a new one.

## What remains

JSON callers of an old node, and older clients, still get unchecked changes. They can ask for a staleness of zero.

A leader of 0.1.0 ignores the bound on a forwarded write, so a write can follow its 504 even if a new node gave that. Only refusing every JSON and S3 write until the leader is upgraded would prevent it. The rig reports such a write.
