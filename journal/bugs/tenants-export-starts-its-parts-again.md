# A tenant's export reads its parts again after each lost pin

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to `import`, `compare` and `export`
- **Cases:** testing/cases/runbook/tenants-export-starts-its-parts-again

## How it showed

1. Start a sole voter with TLS, and import 40,000 objects of one part each into a tenant's bucket.
2. Start `export --timeout 60` with the tenant's credential.
3. Kill and start the voter 14 times, each time after it has served for 2 s.

In two runs of two on a busy machine, the export exited with 5 after 11 restarts: `the pin has expired, or this node does not hold it; start again`.
With two restarts it succeeded. The `export` of 0.4.0 outlasted all 14, and wrote every part. So the bug came with [the fix for exports beside writes](tenants-export-fails-beside-writes.md), and no release has it.

## Cause

`PinnedParts.read` drops what it has read whenever it gets a new pin, and makes one call for each multipart object in turn. So one pin must last for all of them. `LiveCopies.complete` gives up at the tenth lost pin.

## Fixes tried

Keeping the parts across pins, by upload id and time, was not enough. The export still failed after 11 restarts, because pins that had made progress counted towards the ten.
With the count also reset by each pin that had read new parts, it outlasted all 14 restarts, in one run.

## Fix

`PinnedParts` keeps parts by upload id, since a completed upload's parts never change. It forgets them if the scan loses its place in the log, because another branch may use an id again.
`LiveCopies` counts only the pins that are lost in a row with no new part read.

## Tests

`PinnedPartsTest` and `LostPinsTest`.

## Cost

A tenant's export holds 12 more bytes for each multipart object, and reads its local scan once more for each pin.
