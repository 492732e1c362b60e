# A redefined view is never swapped in

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview
- **Cases:** ledger/redefined-view-is-never-swapped-in

## How it showed

Under steady writes, beside the old mirror and 10 ms from PostgreSQL, `rebuild --prefix-depth` had not finished after 60 s. Without writes it took 4 s.

## Cause

`ViewMirror.poll` holds the old generation still only in its own process. The other mirror is always ahead, so `Catalog.retirePublished` refuses each time.

## Fix

A mirror holds the published generation still while any other mirror commits to a build whose scan is done. That alone did not help: each of the builder's commits tried to publish, and was rolled back, so the other never saw that the scan was done.
A builder that has been overtaken now commits without publishing until the old generation stands still.

## Cost

The view stands still for a few seconds at such a swap.

## Tests

The case, and `DefinitionTest.aRequestedDefinitionIsSwappedInThoughTheOldMirrorIsAlwaysAhead`.
