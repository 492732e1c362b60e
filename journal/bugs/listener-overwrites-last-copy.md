# A listener overwrites the last copy of a log

- **Kind:** lost data
- **State:** narrowed
- **Found by:** a model-labelled review of histories
- **Cases:** known/listener-overwrites-last-copy

## How it showed

All voters went back to old disks. A listener noticed, and kept its data until it was restarted. It then copied their checkpoint.

## Cause

That it had diverged was kept only in memory. Once the voters' new log had passed it and been compacted, it looked merely late. So did a listener that was down throughout.

## Fix

Each store remembers its log's last 64 eras: stretches of one term and one membership (`Lineage`). Voters that go back to old disks begin a term and log new random start ids, so
the two logs share no era after the fork. A refusal that names a restart point now carries the sender's eras, as a checkpoint's manifest does. `LastCopyGuard` lets neither
through if the era at the listener's last index is not its own.

A listener also stores that it has diverged, in `state/live`. Until it serves again, it gives up its data only if the eras prove the log to be its own. So it recovers by a restart if the right disks come back.

Terms alone would not do: a restart after the copy was taken gives both logs the same term at the same index. Setting the old store aside at every catch-up would double each listener's disk.

The case in `testing/cases/adapted.patch` also removes the voter's watermark, without which the voter now refuses its old disk.

## Tests

`LineageTest`, `ListenerCopyTest`, and in the simulation's `TwoHistoriesTest` the three stories of voters that went back. Its `itKeepsTheLastCopyThoughItWasDownUntilTheVotersForgotTheFork` is expected to fail.

## Cost

Up to 800 bytes more with each apply step, and in each such refusal. A listener with data takes no restart point from a node that has applied less than it has.

## What remains

A listener that never met the voters after they went back still copies over its data if their eras do not reach its index: after 64 more elections or membership changes,
or while they run 0.2.0 or earlier, which keeps none. It looks the same as one that was simply down for as long, and refusing those would leave them down until an operator came.
With voters of 0.2.0 no rule can tell the two apart. The limit of 64 could go if the eras had a file of their own, which would be a new format, and was not built.

Such a listener loses its store, but [keeps its log](returning-listener-drops-the-last-copy.md) for a day. A reader whose cursor has the hash of that log can still get those changes from it,
and so can one from before the fork, which is refused once it goes on in the voters' log.
