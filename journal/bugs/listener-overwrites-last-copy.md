# A listener overwrites the last copy of a log

- **Kind:** lost data
- **State:** open
- **Found by:** a model-labelled review of histories
- **Cases:** known/listener-overwrites-last-copy

## How it showed

All voters went back to old disks. A listener noticed, and kept its data until it was restarted. It then copied their checkpoint.

## Cause

That it has diverged is kept only in memory.

## Fix

None has been tried. Store that, and set the old store aside. The case in `testing/cases/adapted` also removes the voter's watermark, without which the voter now refuses its old disk.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
