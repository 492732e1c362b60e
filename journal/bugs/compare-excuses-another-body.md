# `compare` lets any later write explain another body

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/compare-excuses-another-body

## How it showed

A listing with bodies and no etags had `v2` where the record had `v1`. After a patch of the key's attributes, `compare` counted the key as changed, and exited with 0. Without the patch it found the difference.

## Cause

The change stream has no bodies, so `Mismatch.isExplainedBy` gives each logged record the row's own body. That came with [the fix for false differences](compare-passes-stale-keys-and-other-bodies.md), and was never released.

## Fix

A logged record explains another body only if the key has since lost that record's bytes: it is gone, or has another size or etag.
Otherwise the key is different if the stored object is older than the inventory, and undecided if it is newer.

Counting every row with a body and no etag as undecided was rejected, since each plain delete would then fail the comparison.
The log has no bodies, so that of an object that was deleted, replaced or renamed after the inventory is still not compared.

## Cost

A new body under the same size and etag is undecided until a newer inventory.

## Test

`CompareTest.onlyAWriteThatReplacesTheBodyExplainsAnotherBody`.
