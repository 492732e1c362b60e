# A gap hides the wrong bills of an old mirror

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of bills
- **Cases:** bills/gap-hides-an-old-mirrors-wrong-bills

## How it showed

A mirror of 0.3.0 followed nodes of 0.4.0, and skipped a part of 500 GB. Its next entries left the log before it was upgraded. The periods that it had closed stayed exact, with 1 GB of 501.

## Cause

After a gap the meter takes new totals, before it has been [compared with the cluster's](old-mirror-leaves-a-wrong-meter.md). The cluster cannot tell what it held before the gap, so the first comparison agrees.

## What remains

No fix was built. Voiding every unchecked period at a gap would also void the sound bills of each database that meets a gap at its upgrade, since a database does not record which release measured a period. `verify --archive` can check such periods, if an archive has them.

## Tests

The case, which is listed in `testing/cases/open.txt`.
