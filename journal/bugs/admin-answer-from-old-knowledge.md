# A leader answers an operator from what it knew before the request

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the replicated core, and of upgrades
- **Cases:** consensus/deposed-leader-confirms-removal-that-never-happens, security/upgrade-accepted-with-voter-down

## How it showed

A leader that had been paused and deposed answered `remove-voter` with 200, for a voter that was added meanwhile and stayed. `upgrade`, which cannot be undone, went
ahead with a voter that had died up to 3 s before.

## Cause

An answer that logs nothing came from the leader's own membership, with no proof that it still led. `upgrade` looked in the directory, which keeps a dead node's report.

## Fix

`ConfirmedRequest` holds an addition, a removal, an upgrade or a handover to the leader itself until a read check that started later is confirmed, and each
follower has answered since or counts as unreachable. `upgrade` requires every member to be reachable. Other handovers do not wait, so that a leader
that cannot apply can still give way.

At first this kept half of the voters at level 1 from removing one that had just died, as 0.2.0 could in the second before their leader steps down. Such a removal now needs no check,
since it is answered only at its commit. `QuorumModelTest` never assumed a check before a removal.

## Tests

`StalledVotersTest`: `aDeposedLeaderDoesNotSayThatAVoterWhichItNeverKnewIsGone` and `aVoterThatDiedJustBeforeARequestDoesNotCountForIt`.
`OperatorsRequestsTest` has the removal at level 1.
On real processes, `VoterChangesTest.aLeaderThatMayHaveBeenDeposedDoesNotSayThatAVoterIsGone` and `UpgradeRefusalTest`.

## Cost

These requests take up to 50 ms longer, or 300 ms if a voter has just died.
