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
`GrowthTest` has the first and the last as expected to fail: `fourGoOnWhenTwoAreEmptiedWhileOneOfThoseIsBeingRemoved` and `theLeaderOfTwoGoesOnThoughOnlyTheEmptiedVoterHasThatEntry`. `backup --data-dir` on a survivor
and a restore end it.

Seed 179228 of `--voters` at `c4899580` ends with two of four lost. v3 is being added to v1, v2 and v4. v2 gets an old disk at 1.764 s. The promotion is logged at 1.864 s, v3 gets an old disk at 1.879 s, and the promotion
commits by 1.901 s. v1 loses power at 1.916 s, and the removal of v2 is announced at 1.949 s. Two harmed disks of four committed voters are more than `docs/concepts/guarantees.md` assumes.
The simulator demanded progress, since `Assumptions` counted the harmed disks again only when a removal committed. It now does so after a promotion too (`AssumptionsTest`), and still checks such a run for safety.

Seed 580482 of the same sweep ends with one of two lost, which is also more than is assumed. v2 and v3 are joining v1. v2 is promoted at about 3.88 s, and within 3 ms goes to a wrong folder. An announcement stands.
v1 leads, and crashes at 4.06 s with a torn write, so only the newcomer v3 has the last entry. v1 has the shorter log, and v3 did not lead, so neither is elected. No story shows this variant.

## Why no rule was added

In every case above, half of the committed voters have lost their disks. The guarantees assume a minority. For two cases, no safe rule exists. In each, the survivors' disks are the same as in
a second run that keeps the assumptions, and in which electing them forks the log. The emptied machines have lost their watermarks too, and have their first configurations.

| Case | The second run |
|---|---|
| Of A and B, the leader A is emptied | After the announcement, A removes B unheard, and adds C. C removes A, and takes writes. A is emptied when it is no voter. `GrowthTest.twoRemovedVotersDoNotMeetAgainThoughOneIsEmptyAndTheOtherNeverHeard` plays this |
| Of four, C and D are emptied, and the leader A has rebooted | A sends the removal of B to C and D, and loses power before its own sync. C and D are a majority of three. They replace all the voters, and are then emptied. If C or D led, it needs no crash |

The two tests that are expected to fail have no such proof. A leader of four whose process never stopped knows that it logged no change. A leader of two could take back from the emptied voter an entry of a term that it led.
Each would be one more exception to the roll call, for runs outside the assumptions. Both turn on unsynced writes, which `QuorumModelTest` cannot check, so neither was built.
