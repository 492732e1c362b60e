# An earlier export beats a later one

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of import and export
- **Cases:** import5/earlier-export-beats-later-one

## How it showed

Between two exports, a put with an earlier `modifiedMs` of its own replaced a key. An import of both stored the first export's object and location, and exited with 0.

## Cause

`Settlement` compared the two rows by time, though each export names its index.

## Fix

`LaterExports` drops a key's rows that an export of the same history outdates, before any is compared by time. Indexes of two histories show no order. Where an export names no history,
the higher index wins, and a row whose time disagrees is reported.

## Tests

`ImportOrderTest.ofTwoExportsOfOneHistoryTheLaterWinsWhateverTheTimesSay`, `theIndexesOfTwoHistoriesShowNoOrder` and `exportsThatNameNoHistoryAreReportedWhereTheirIndexesAndTimesDisagree`.

## Cost

None measured.

## What remains

A stored record does not say which export it came from. So once another cluster's earlier export is stored, a later one's row with an older time cannot be ordered. It was superseded in silence, and [is now reported](import-takes-times-for-order.md).
