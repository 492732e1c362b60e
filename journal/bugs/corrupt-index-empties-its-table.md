# A corrupt index made the mirror empty a sound table

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the repair of corrupt pages
- **Cases:** corrupt-index-empties-the-meter

## How it showed

One corrupt leaf in the index of the meter's pages left the open period incomplete for good. No release had this: it came with [the repair](corrupt-index-stops-billing.md).

## Cause

`PageRepair` looked for names in the driver's message, which for a batch quotes the statement, and so its table. The tests spoilt only an index's first page, which a plain query meets first.

## Fix

It reads only the server's own message.

## Tests

`CorruptPagesTest.onPostgresACorruptLeafOfAnIndexDoesNotEmptyItsTable`. `onPostgresTheMetersTablesCostNothingThatTheLogHolds` had come to leave out the damaged period, and checks it again.

## Cost

None.
