# A listener overwrites the last copy of a log

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-labelled review of histories
- **Cases:** known/listener-overwrites-last-copy

## How it showed

All voters went back to old disks. A listener noticed, and kept its data until it was restarted. It then copied their checkpoint.

## Cause

That it had diverged was kept only in memory. Once the voters' new log had passed it and been compacted, it looked merely late. So did a listener that was down throughout.

## The partial fix of 0.3.0

Each store remembers its log's last 64 eras: stretches of one term and one membership (`Lineage`). Voters that go back to old disks begin a term and log new random start ids, so
the two logs share no era after the fork. A refusal that names a restart point now carries the sender's eras, as a checkpoint's manifest does. `LastCopyGuard` lets neither
through if the era at the listener's last index is not its own.

Sixty-four elections used to push the fork out of that list. So each store also remembers its last 64 **restarts**: eras that begin with a membership right after a term's first entry.
Voters on old disks always log one, since their leader has a new start id to name. An ordinary election logs none, nor as a rule does the reboot of one voter. Where the eras do not reach,
a listener refuses a log whose last restart up to the listener's index is not among its own. If its own list began later, it refuses only if its newest membership is older than that restart.
Either is proof of a fork, so no listener that was merely late is refused. The lists are new fields of `Eras`, which 0.2.0 carries along.

A larger bound was not built: the eras are written with each apply step, so 1,024 of them would be 12 KB each time.

A listener also stores that it has diverged, in `state/live`. Until it serves again, it gives up its data only if the eras prove the log to be its own. So it recovers by a restart if the right disks come back.

Terms alone would not do: a restart after the copy was taken gives both logs the same term at the same index. Setting the old store aside at every catch-up would double each listener's disk.

The case also removes the voter's watermark, and its copy in `testing/cases/adapted.patch` pauses the listener during the election. Otherwise the voter now refuses its old disk.

## Tests

`LineageTest`, `ListenerCopyTest`, and in the simulation's `TwoHistoriesTest` the four stories of voters that went back.

On real processes, three voters went back and then handed over 70 times. Before the list of restarts the listener copied over its data; with it, it kept them. With a mere power cut it caught up.

## Cost

Up to 800 bytes more with each apply step, and in each such refusal, and as much again after 64 restarts of the whole cluster. A listener with data takes no restart point from a node that has applied less than it has.

## What 0.3.0 left open

A listener that never met the voters after they went back still copies over its data in these cases:

- The voters have since restarted together 64 more times, or have run 0.2.0 or earlier, which keeps no eras.
- They have had 64 more eras, and the listener is only one entry past the fork, so the restart lies beyond it.
- They have had 64 more eras, and the listener has a membership from after the fork, but no list of restarts that goes back so far, as when 0.2.0 wrote its folder.

It then looks the same as one that was simply down for as long, and refusing those would leave them down until an operator came. With voters of 0.2.0 no rule can tell the two apart.

Such a listener loses its store, but [keeps its log](returning-listener-drops-the-last-copy.md) for a day. A reader whose cursor has the hash of that log can still get those changes from it,
and so can one from before the fork, which is refused once it goes on in the voters' log.

## The fix of 0.4.0

From format level 3 a store [keeps every era](../every-era.md), so the listener refuses the other log however long it was down. Where the voters forgot its era before that, it sets its store aside as a data folder, and then catches up.
It deletes a store only on proof that the log is the same.

In the simulation's `TwoHistoriesTest`, `itKeepsTheLastCopyThoughItWasDownForSeventyRestarts` failed before. `itSetsItsStoreAsideIfTheVotersForgotItsEraBeforeLevelThree` and
`aListenerThatWasMerelyDownForSeventyRestartsSetsNothingAside` cover the other two verdicts. `ListenerCopyTest` interrupts the setting aside at each sync.
