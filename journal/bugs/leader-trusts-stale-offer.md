# A leader hands over on a stale offer

- **Kind:** other
- **State:** fixed
- **Found by:** the simulator, once other changes had shifted its random choices
- **Cases:** none

## How it showed

When all voters began to lose packets, the lead moved, which `SickVotersTest` forbids. Its seed 8 failed. The fault was old: 48 of 600 seeds fail at `971667d1`, and 52 of 600 just before this fix.

## Cause

A follower's report of its own losses was itself held up by them. The leader compared itself with that follower's older, healthy offer.

## Fix

Offers that were renewed within two heartbeats come first. An old one still counts if there is no other. No seed of 1,500 then fails.

## Tests

`SickVotersTest.lossThatTheLeaderNoticesFirstMovesNothing`, unchanged.

## Cost

None measured.
