# `import` dropped parts that had no count

- **Kind:** lost data
- **State:** fixed, before any release had it
- **Found by:** [trying files as users write them](../deploying-by-the-manual.md), model-labelled

## How it showed

A row with `parts` but no `partCount` was stored as an object with no data, and nothing was reported. A sweep would then have freed its blobs. Exports always have both fields.

## Cause

`parts` is read only beside a count, since a file from elsewhere may use that name for something else.

## Fix

The row is bad if its `parts` names a `partNumber`. Other uses of the name are still ignored.

## Tests

`ReadingTest.partsWithoutTheirCountAreReportedRatherThanDropped`.
