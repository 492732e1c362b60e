# A listener did not report voters that went back past a promotion

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fix for [a founder's image](founders-image-serves-a-second-cluster.md), which caused it. No release had it.

## How it showed

A voter was added, and then all voters went back to earlier disks. A listener with the lost writes served nothing, which is right, but did not report another history.
`status` blamed its seeds, and left out the warning that its folder may be the last copy, so an operator could well empty it.

## Cause

`GrowthFence` drops the voters' messages before the checks that find a fork can see them.

## Fix

The listener reports another history once it has ignored serving voters for 10 s, and has heard no serving node with the promotion. Without the wait, a voter that lags for a moment would cause the report.
Nothing is latched, so the listener still goes on when the real voters return.

## Tests

`TwoHistoriesTest.aListenerReportsVotersThatWentBackPastAPromotion`, in the simulator. Real processes showed the bug and the fix, and did not show it without the promotion.

## Cost

The report comes 10 s later than for a fork with no promotion.
