# `export --deleted` ignores all after a later gap

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the archive
- **Cases:** leads/deleted-export-ignores-all-after-gap

## How it showed

The export listed keys that were written after a gap, and its import revived one that had been deleted on purpose.

## Cause

`Archive.deletedBetween` reads only as far as the next gap.

## Fix

None has been tried. Refuse, or read the later files too.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
