# Near its disk reserve, a node ends pins and copies that keep little

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of short disks and small heaps
- **Cases:** hot-keys-end-every-backup, slow-copy-from-tight-voters-never-ends

## How it showed

With 12 MiB beyond the reserve, overwrites of 200 tiny keys ended backups and exports. With voters just short, a copy that needed 80 s was taken back after each minute. Both are new in 0.3.0.

## Cause

Each overwrite is priced as one more row that a pin or checkpoint keeps.

## Fix

None has been tried. Go by the files that it really keeps.

## Tests

None yet. The cases are in `testing/cases/found`.
