# A JSON collector that knew no versions freed the blob of one

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/old-json-collector-frees-a-kept-version

## How it showed

A collector that was right on 0.5.0 counted each location's holders from `changes`. After a writer enabled versioning, it passed over the `old-version` changes, and freed a blob that a version held.

## Cause

Over JSON, `objectModel: true` also stood for knowing versions, though 0.5.0 had that field and no versions.

## Fix

The default of `knownKinds` leaves out `old-version`, as in Java, so such a reader's stream ends before the first one.
A sweep had the same fault: it frees what a pinned listing of full records does not name. `list` and `scan` now take `knownKinds`, and are refused those records of a versioned bucket without `old-version`.

## Tests

In `VersionInterfacesTest`: `aBlobIsFreedWithItsLastVersionAndOnlyReadersThatKnowVersionsGetThere` and `overJsonOnlyASweepThatKnowsVersionsGetsLocations`.

## Cost

A JSON reader that was written for the versions of 0.6.0 must add `knownKinds`.

## What remains

A JSON write with `returnPrevious` and `objectModel` is still told the record that it turned into an old version, and `watch --object-model` still prints old versions. A program of 0.5.0 that frees blobs by either can lose one, in a bucket without `countBlobs`.
The same refusal would work for the write, but would stop the writes of every such caller of 0.6.0, where the readers above only wait. `overJsonOnlyAWriterThatKnowsVersionsIsToldWhatItDisplaced` is expected to fail.
