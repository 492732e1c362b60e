# `adopt` fails when the cluster's log is shorter than the views

- **Kind:** unavailable
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools

## How it showed

The voters were restored a second time with the same `init` files, from an older backup. `ledgerview adopt` gave up after 10 s with "minIndex is beyond the end of this cluster's log".
`ledgerview run` retried without end, and did not say that the history was another. Nothing was billed.

## Cause

Ledgerview sent its cursor as `minIndex` too. A node refuses a `minIndex` beyond its log as `Unavailable`, before it looks at the history or the cursor.
So `WrongCluster` and `CursorAhead`, which Ledgerview waited for, never came. The tests' `FakeCluster` made these checks in the opposite order.

Any other caller that sent a history id with such a `minIndex` got `Unavailable` too, where the manual promises `WrongCluster`.

## Fix

`SourceReader` sends no `minIndex` with a cursor. Nodes of every release check with the leader before they call a cursor ahead.
The first proposal, to compare history ids in `Adoption`, would have left out the mirror, format level 1 and voters that went back to old disks.

`ParkedReads` answers `WrongCluster` if the history differs, once a check has shown that the node is current.

## Tests

`HistoryTest.aLogThatIsShorterThanTheViewsIsAdopted`, and `mirrorsAndExportsRefuseAnotherHistory` now that `FakeCluster` checks in a node's order.
`ReadPathTest.anotherHistoryIsRefusedAsSuchThoughItsIndexIsBeyondThisLog`.

On real processes, `adopt` now succeeds against nodes of this release and of 0.2.0. With nodes of 0.1.0 and 0.2.0 paused in turn under writes, the mirror went on, and its views verified.

## Cost

None.
