# A node that falls behind during its catch-up copies the store again

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** a model-written review of overload, and then the model of a crowd

## How it showed

A node that was paused, cut off or restarted for longer than the retention lost its half-finished copy. One whose replay lost ground after each install copied for ever.

## Cause

Every node trimmed its log by size, whoever still needed it.

## Fix

Every node [holds the log](../a-copy-keeps-its-gains.md#the-log) for one that has begun a copy, until that serves.

## Tests

`LogLeaseTest`, of which six cases fail without the fix, and `FillStudyTest.membersThatFallBehindEveryRetentionKeepTheirCopies`.

## Cost

Up to 1 GiB more log on each node while a copy lags, and 48 MiB of heap for its index if the entries are tiny. Each node reads the directory twice a second.

## What remains

A node still begins again if it stands still for a minute and for longer than the retention, or lacks more log than a lease may hold. Nodes of 0.6.0 neither hold nor ask.

## A paused voter

Independent model-run testing of copies paused a wiped voter for 20 to 25 s in the middle of its copy. In both of two runs it began again from another voter, and then served. That is open.

If it wakes to its timers before its messages, it blames its source for its own pause, and leaves for another voter. Two checks of `SourceTimeouts` do so, each by itself: `isSilent`, and `hasHung` after a pause of 20 s. A fix must cover both.
`LogLeaseTest.aPausedVoterKeepsItsSource` shows that, and is expected to fail. It passed with both checks taken out, but not with only one. In its control, which passes, the voter's clock stops with it.
The other tests of `LogLeaseTest` miss it because they count bytes. Simulated voters have files in common, so a copy goes on at another voter where it had stopped.
