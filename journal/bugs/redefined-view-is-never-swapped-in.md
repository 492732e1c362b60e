# A redefined view is never swapped in

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of Ledgerview
- **Cases:** ledger/redefined-view-is-never-swapped-in

## How it showed

Under steady writes, beside the old mirror and 10 ms from PostgreSQL, `rebuild --prefix-depth` had not finished after 60 s. Without writes it took 4 s.

## Cause

`ViewMirror.poll` holds the old generation still only in its own process. The other mirror is always ahead, so `Catalog.retirePublished` refuses each time.
