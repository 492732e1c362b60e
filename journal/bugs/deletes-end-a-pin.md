# Deletes ended a pin, with disk to spare

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the core
- **Cases:** core/deletes-end-a-pin-with-disk-to-spare

## How it showed

Most of a listener's store of 1.4 GiB was deleted. Its only pin failed with `PinLost`, though 61 GiB of disk were free.

## Cause

`LastingViews.limit` compared the files that pins keep with the store's present size, which the deletes had cut.

## Fix

It compares them with the largest size that the store has now, or had when an open pin began. A nearly full disk still ends every pin.

## Test

`LastingViewTest.aLonePinOutlivesTheDeletionOfMostOfTheStore`.

## Cost

The disk that deletes free comes back only when such a pin ends.
