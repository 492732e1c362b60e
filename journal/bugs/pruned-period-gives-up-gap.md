# A pruned period gives up its gap

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of billing and Ledgerview
- **Cases:** clients7/pruned-period-gives-up-gap

## How it showed

A gap's first period was pruned before its entries turned up. The other periods stayed incomplete, the gap was forgotten, and the log said that they had been measured. No release fills gaps.

## Cause

A period that was not stored was taken for the open one. The replay read the whole log, and reported success though its meter did not fit.

## Fix

A run of pruned periods closes as one, where the next stored period begins. The mirror logs only what it has stored.

A pooler that hides a failover could make a replay forget its gap too, by going on past fills that were lost. Each of its transactions now checks that its previous fill is there.

## Tests

`GapsTest.whatIsLeftOfAGapsPeriodsAfterAPruningIsFilled` and `aFillThatTheDatabaseLosesUnnoticedIsMadeAgain`.

## Cost

A replay locks the meter's row briefly for each page of entries.
