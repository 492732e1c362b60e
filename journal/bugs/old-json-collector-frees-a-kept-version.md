# A JSON collector that knew no versions freed the blob of one

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/old-json-collector-frees-a-kept-version

## How it showed

A collector that was right on 0.5.0 counted each location's holders from `changes`. After a writer enabled versioning, it passed over the `old-version` changes, and freed a blob that a version held.

## Cause

Over JSON, `objectModel: true` also stood for knowing versions, though 0.5.0 had that field and no versions.

## Fix

The default of `knownKinds` leaves out `old-version`, as in Java, so such a reader's stream ends before the first one.
A sweep had the same fault: it frees what a pinned listing of full records does not name. `list` and `scan` now take `knownKinds`, and are refused those records of a versioned bucket without `old-version`.

A write with `returnPrevious` was told the record that it had turned into an old version, as if that were gone. It takes `knownKinds` too, and without `old-version` the leader refuses it, as it does a native program of 0.5.0.
Scripts had all three faults through `--object-model`, in `watch`, `ls --pinned --full-records` and `--return-previous`. Those now need `--knows-versions`.

Answering `previousGone` would have stopped no write. But a collector of 0.6.0 would then have leaked blobs with no sign, where a refusal says what to change.

## Tests

In `VersionInterfacesTest`: `aBlobIsFreedWithItsLastVersionAndOnlyReadersThatKnowVersionsGetThere`, `overJsonOnlyASweepThatKnowsVersionsGetsLocations`, `overJsonOnlyAWriterThatKnowsVersionsIsToldWhatItDisplaced` and `onlyAScriptThatKnowsVersionsGetsRecordsByWhichItMightFreeBlobs`.

## Cost

A JSON caller or a script that was written for the versions of 0.6.0 must say so. Nodes of 0.6.0 refuse `knownKinds` in a write, so during the upgrade such a writer must try both forms, or leave out `returnPrevious`.
