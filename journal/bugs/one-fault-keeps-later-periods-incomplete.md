# A fault in one period kept later ones from being repaired

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of bills
- **Cases:** ledger/reset-in-a-gap-voids-later-sound-days, ledger/damaged-archive-file-blocks-repair-of-later-days

## How it showed

`repair` left days incomplete although the archive had all their entries. An earlier day had either a `reset-time` that the mirror had missed, or a damaged archive file.

## Cause

A reset marked every closed period that ends after it. That is right when the meter reads the reset in order, but after a gap the later periods have closed too. And `repair` stopped at its first failure to read.

## Fix

A reset spares the periods that were opened after it and begin after its time. `repair` reports a failure as that period's problem, and goes on.
It still throws the first failure at the end. Swallowing it was rejected, because a mirror would then read a damaged base again every minute.

## Cost

A damaged file may be read once for each period that needs it. Marks that 0.4.0 made stay.

## Tests

`WrongClocksTest.aResetInAGapSparesThePeriodsThatBeganAfterIt` and `PeriodRepairTest.damageToTheArchiveDoesNotKeepLaterPeriodsFromBeingTried`.
