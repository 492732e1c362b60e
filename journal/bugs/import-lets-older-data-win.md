# `import` lets older data win

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of import and export
- **Cases:** operator/import-lets-superseded-row-overwrite-newer-record, operator/import-lets-older-row-win-in-long-file, leads/import-keeps-deleted-objects-location, operator/import-guesses-at-ambiguous-times, operator/import-drops-rest-of-damaged-gzip, known/import-revives-deleted-key

## How it showed

With exit code 0, an older row changed a newer record's class, a deleted key came back, a row with a time in the repeated hour of a change of clocks was dropped, and half of a damaged gzip file was left out.

## Cause

`Chunk.settle` merges a key's rows before it has seen the stored record, and sees one chunk only. Nothing records a delete. `Times.parseMillis` takes the earlier offset. `GZIPInputStream` takes a bad later header for the end.

## Fix

None has been tried. Fold a key's rows over the stored record, remember markers for the whole import, and report what no time settles.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
