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

## Tests

`StalledVotersTest`: `aDeposedLeaderDoesNotSayThatAVoterWhichItNeverKnewIsGone` and `aVoterThatDiedJustBeforeARequestDoesNotCountForIt`.
On real processes, `VoterChangesTest.aLeaderThatMayHaveBeenDeposedDoesNotSayThatAVoterIsGone` and `UpgradeRefusalTest`.

## Cost

These requests take up to 50 ms longer, or 300 ms if a voter has just died.
