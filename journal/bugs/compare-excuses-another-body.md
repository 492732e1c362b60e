# `compare` lets any later write explain another body

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/compare-excuses-another-body

## How it showed

A listing with bodies and no etags had `v2` where the record had `v1`. After a patch of the key's attributes, `compare` counted the key as changed, and exited with 0. Without the patch it found the difference.

## Cause

The change stream has no bodies, so `Mismatch.isExplainedBy` gives each logged record the row's own body. That came with [the fix for false differences](compare-passes-stale-keys-and-other-bodies.md), and was never released.

## What remains

No fix has been tried. If a row has a body and no etag, a logged record proves nothing, and the key could count as undecided.
