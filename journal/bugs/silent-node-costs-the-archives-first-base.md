# A paused listener costs the archive its first base

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the archive's fixes
- **Cases:** archive5/paused-listener-costs-first-base

## How it showed

A listener was paused for 50 s during the first base. It still held the pin, but the moments until the second try were a gap for good.

## Cause

Any failure to reach a pin counted as its loss, and the next pin overwrote its token. So did the pin after a gap.

## Fix

The archiver still takes a new pin at once, since waiting out the lease would add ten minutes to the gap whenever the node is dead. The manifest
keeps the earlier pin. `EarlierPins` renews it every 5 s on another thread, and gives it up only on `PIN_LOST` or after ten minutes of silence.
Its base is copied once the newest moments have one, and the gap closes.

## Tests

`MomentsTest`, and `ArchiverCrashTest.aCrashAtAnyStepCostsNoBaseWhoseNodeWasSilent`. The rig's `PinWatcher` fails a run if a pin is given up that
its node still has, or if a base is missing where no pin was lost. The case looks once, as the listener wakes, so it holds only if it waits for that copy.

## Cost

One more base, copied from its start. The gap is listed until then. The manifest has one more field, which 0.2.0 ignores.

## What remains

Changes still wait for up to `--timeout`, once, while the silent node is asked.
