# An undo that passes a quota blames deletes

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/runbook/undo-blames-deletes-for-a-quota

## How it showed

One command imported the deleted objects of two buckets, and the first no longer fitted its quota. The runbook says that the import then stops.
It stored the second bucket, and said of each row of the first that `the key may have been deleted while the import ran; import the file again`. It exited with 4, and a repeat did the same.
Nobody had deleted anything. **Release 0.4.0 stops and names the quota,** so this is a regression.

## Cause

[A batch that a quota refuses is now held back](import-frees-a-renamed-objects-blob.md#fix) until the last chunk. `DeleteWatch.prepare` forgets the noted keys at each chunk.
So `Plan.settleFree` finds no note of a key that was held from an earlier chunk, and reports it as perhaps deleted. A chunk has 100,000 rows or 32 MiB.

## Suggested fix

None has been tried. Keep the notes of held keys until those are written.
