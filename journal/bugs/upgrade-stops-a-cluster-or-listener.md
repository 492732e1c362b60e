# A listener's conversion can fill its disk

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of upgrades
- **Cases:** upgrade/conversion-needs-more-than-200-mib

## How it showed

A listener with 220 MiB free could not finish its conversion. With room, that store grew from 856 to 1,180 MiB.

## Cause

`TextColumn.plan` packs hexadecimal text only at aligned positions, and `OldFormat.convert` asks for no room.

## Fix

A group's shape can pack digits anywhere, if the group has only one row. `RowPacker` now counts the long stretches of digits that a shared shape would leave plain, and gives each row its own group where that is smaller.
The format is the same, and 0.4.0 reads it. The case's store now grows from 843 to 912 MiB, and the listener serves.

The first guess was that this needed a new format of pages. A check for room, or a new copy, would not help: neither makes the store fit.

## Cost

A listing of such keys sends a shape for each, and their merges plan each row. Neither was timed. Rows with less than about 150 plain bytes are not examined.

## What remains

A group takes more than the old format's framing of a row. Paths of six names with 96 digits on average still grow by 16%. Names of under 24 digits that do not line up, and a group's prefix, stay plain, so such stores can grow more.
A store that does not fit keeps its listener down. No data is lost, and the conversion goes on once there is room.

## Tests

`OldFormatTest.digitsThatDoNotLineUpArePackedToo` and `HexadecimalRowsTest`. `aStoreOfHexadecimalPathsDoesNotGrowByItsConversion` allows 5%, and is expected to fail.

The same testing found two other ways in which an upgrade stopped a cluster: [a mistaken `--create`](mistaken-create-raises-the-level.md), and [Helm with a zone down](helm-replaces-a-voter-while-others-are-down.md).
