# A listener's conversion can fill its disk

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of upgrades
- **Cases:** upgrade/conversion-needs-more-than-200-mib

## How it showed

A listener with 220 MiB free could not finish its conversion. With room, that store grew from 856 to 1,180 MiB.

## Cause

`TextColumn.plan` packs hexadecimal text only at aligned positions, and `OldFormat.convert` asks for no room.

## Why it is open

The converted store does not fit on that disk, so neither a check for room nor a new copy would let the listener serve. Only packing such text again would, and that needs a new format of pages.
No data is lost, and the conversion goes on once there is room. The changelog now states the growth.

## Test

`OldFormatTest.aStoreOfHexadecimalPathsDoesNotGrowByItsConversion` is expected to fail.

The same testing found two other ways in which an upgrade stopped a cluster: [a mistaken `--create`](mistaken-create-raises-the-level.md), and [Helm with a zone down](helm-replaces-a-voter-while-others-are-down.md).
