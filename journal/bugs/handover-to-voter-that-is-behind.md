# A hung leader hands over, again and again, to a voter that cannot take over

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the replicated core
- **Cases:** consensus/hung-leader-hands-over-to-voter-that-is-behind

## How it showed

The leader's disk hung while it fed a restarted follower. It tried that follower ten times in 60 s, with every write failing, while a current voter stood by.

## Cause

`LatencyMonitor` chose the best offer, and a follower that gets no entries is idle, so its offer is the best. Nothing remembered a failed handover.

## Fix

`Followers.isFitToLead` requires a voter that makes progress, and has stored what was committed 0.3 to 0.6 s ago. One that failed to take over comes last for 30 s.
The handovers for a wrong clock and a full disk choose in the same way, through `VoterReplica.giveWayToOneOf`.
`Replicator.isCaughtUp` would not do: it means sent and not stored, and under load it is false for all.

## Tests

`StalledVotersTest`: `aHungLeaderPassesOverANearerVoterThatItCannotBringUpToDate` and `aSuccessorThatHasFailedToTakeOverComesLast`.

## Cost

None.
