# An undo that passes a quota blames deletes

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/runbook/undo-blames-deletes-for-a-quota

## How it showed

One command imported the deleted objects of two buckets, and the first no longer fitted its quota. The runbook says that the import then stops.
It stored the second bucket, and said of each row of the first that `the key may have been deleted while the import ran; import the file again`. It exited with 4, and a repeat did the same.
Nobody had deleted anything. **Release 0.4.0 stops and names the quota,** so this is a regression.

## Cause

[A batch that a quota refuses is now held back](import-frees-a-renamed-objects-blob.md#fix) until the last chunk. `DeleteWatch.prepare` forgets the noted keys at each chunk.
So `Plan.settleFree` finds no note of a key that was held from an earlier chunk, and reports it as perhaps deleted. A chunk has 100,000 rows or 32 MiB.

## Fix

`DeleteWatch` keeps a key's note until the key is written. The import stores what fits, and then stops and names the quota.

Held keys also escaped another check of each chunk. With `--revive`, they entered a later bucket of their name that the next chunk had found and refused. They are now left out with that chunk's rows.

## Tests

`ChunkedImportTest`: the quota is named, and held rows yield to a delete and to a later bucket.

## Cost

The notes of held keys stay in memory with them.
