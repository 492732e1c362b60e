# No audit ended below format level 4

- **Kind:** other
- **State:** narrowed
- **Found by:** independent model-run testing of the core
- **Cases:** core/audit-never-ends-before-the-raise

## How it showed

After an upgrade from 0.5.0, and before the raise of the level, a writer replaced one inline object ten times a second. All 28 audits of the next minute ended without a verdict.

## Cause

[An audit follows the log](../audit-without-a-pin.md), which below level 4 lacks the digest of a replaced inline body.

## Fix

An audit that meets such an entry starts again under a pin, as every audit of 0.5.0 ran.

## Tests

`AuditTest.belowLevel4ItEndsThoughInlineBodiesAreReplacedAtEveryStep` and `belowLevel4ItFindsALostRowThoughAnInlineBodyIsRemoved`.

## Cost

Such an audit keeps replaced rows on the disk until it ends.

## What remains

A pin lasts 12 hours, and the audit does not hurry. So by calculation a store of over about two billion keys still gets no verdict below level 4, and `QuarryMetaAuditUnfinished` fires.
