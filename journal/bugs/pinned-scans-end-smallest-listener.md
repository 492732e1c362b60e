# Pinned scans can exhaust a 64 MiB listener

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of short disks and small heaps
- **Cases:** pinned-scans-end-smallest-listener

## How it showed

One client overwrote 1,000 objects of 6 KB twice a second, while four JSON readers each opened a pin and scanned a page of whole records. The listener ran out of heap.

## Cause

Not yet traced.

## Fix

None has been tried.

## Tests

None yet. The cases are in `testing/cases/found`.
