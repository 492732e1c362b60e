# With two voters up, a leader whose clock rejected every certificate kept leading

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a model-run reading of the journal
- **Cases:** none

## How it showed

With one voter of three down and the leader's clock two days back, no new client could reach the leader.

## Cause

Two clocks that disagree cannot say which is wrong, so `VoterClocks.fitterToLead` named nobody.

## Fix

Where no majority agrees, a leader whose own certificate is not valid by its clock hands over to a voter by whose clock it is.

Independent model-run reading of that found that two voters can each find their certificate valid only by the other's clock, and would take turns without end. A voter now gives way for this reason in at most one term a minute.

The first form of the test passed without the fix, since a dead voter's last reading of the time counts for ten seconds.

## Tests

`SilenceTest.aLeaderWhoseClockRefusesEveryCertificateHandsOver` and `VoterClocksTest`.

## Cost

Two such voters hand over twice a minute. A voter with a wrong clock that is elected again leads for up to a minute.
