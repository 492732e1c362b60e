# A leader on lossy links was taken for deaf

- **Kind:** other
- **State:** fixed
- **Found by:** an independent model-run check of `SickVotersTest` on 1,500 more seeds
- **Cases:** none

## How it showed

With every voter losing 5% of its packets, seed 2203 elected a new leader, with no handover.

## Cause

At each heartbeat the leader asked whether a quorum had answered in the last 75 ms, and if not told its followers that it hears none. Retransmissions release each voter's answers in bursts.
For 250 ms no two bursts fell within one such window, though all four followers were heard, and they campaigned.

## Fix

`Leader.judgeUnheard` counts every answer since it last heard a quorum. A leader that hears nothing is replaced as soon as before.

## Tests

`SickVotersTest.aLeaderThatHearsItsFollowersInTurnIsNotTakenForDeaf`, and seed 2203 in `lossThatTheLeaderNoticesFirstMovesNothing`.

## Cost

None. Enough retransmissions in a row are still silence, and start an election.
