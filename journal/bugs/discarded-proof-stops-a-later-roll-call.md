# A discarded proof stops a later roll call

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of the fixes to elections
- **Cases:** none; it was never released

## How it showed

A voter went back to an image, a listener of 0.4.0 objected, and the operator passed `--discard-writes`. The cluster served. At a later power cut the listener restarted too, and the sound voter elected no leader, for the same proof.
A listener of this release does the same if it has not met the new leader.

Separately, the advice left out the names that the start had been given. An operator who copied it after a second witness appeared dropped the first name, and was then told to pass only that one again.

## Cause

[A discard](voters-ignore-evidence-of-later-writes.md) lasted only as long as the process. Only the listener remembered that it had been left behind, and 0.4.0 does not say so.

## Fix

A voter saves the names that it was given when it is verified. It saves none sooner, so an operator who changes their mind before the election has lost nothing. The advice repeats the names of the present start.

The first form of this fix missed a voter whose machine had stayed up, since it is not verified again. If it had the longest log at the next power cut, nobody could win.
Such a voter saves the names once an entry is committed beyond the log that it started with.

## Tests

`CommitEvidenceTest.aProofThatWasDiscardedStopsNoLaterRollCall`, `aVoterThatStayedVerifiedRemembersADiscardToo` and `theAdviceRepeatsTheNamesThatWereGivenSoThatFollowingItEnds`.

## Cost

One optional field in the `voter` file.

## What remains

If the operator discarded nothing, because the listener was away when the voters went on, such a listener can still stop one later roll call.
So can one whose proof was discarded before a voter was added or emptied, since voters do not pass the names on.

`CommitEvidenceTest.norDoesItOnceTheVotersDisksHaveBeenReplaced` is expected to fail.
