# One lost disk of two during a change of voters stopped the cluster

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** the simulator, and independent model-run testing of the known bugs
- **Cases:** known/lost-disk-during-removal-stops-cluster

## How it showed

One of two voters' disks hung, its removal was asked for and could not commit, and it got a new disk. The other had every entry, and no write succeeded again.

## Cause

Under an announcement, a roll call fails when half of the voters are lost, since they may have made the change and gone on. The announcement does not say which change, or whose.

## Fix

Of two voters, one that has its data and led the term that its log ends in may go on (`RollCall.withoutOwnAnnouncement`). The other could remove it only after leading and committing on both disks,
and then the log would end in that term. A leader notes the term in its `voter` file while an announcement stands. One that is elected under it saves the new term first,
and keeps the one before, since a crash can leave its log ending in either.

The same rule for four voters fails on paper: the leader logs the removal of a sound voter, dies before its own sync, and the two that are later emptied go on with it. The model has no unsynced writes, and
would not have shown that. For the same reason the rule does not apply while a newcomer on the roll is lost.

Having the announcement name its change would cover more, but a leader of 0.2.0 would keep the name and make another change. It needs a new format level, and was not built.

## Tests

The tests of `GrowthTest` that begin with `theLeaderOfTwo`. `QuorumModelTest` finds no fork with the rule, and one with `EXCUSES_ANY_SURVIVOR_OF_TWO`.

## Cost

One more save for each term with an announcement, in fields that earlier releases ignore.

## What remains

The cluster still stops, and loses nothing, if two of four are lost during a change, or the one of two that led, or if that one crashes with entries that only the emptied voter has stored.
`GrowthTest` has the first and the last as expected to fail. `backup --data-dir` on a survivor
and a restore end it.
