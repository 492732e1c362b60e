# Disk that is kept for others stops a node, or new keys

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the listener store and of overload
- **Cases:** stress/pins-on-voters-stop-new-keys, lstore/pins-copies-fill-listener-disk, lstore/deleted-objects-fill-listener-disk, consensus/hung-listeners-fill-voters-disks-and-block-writes

## How it showed

Pins filled a listener's disk, and made voters refuse new keys. Deleted objects kept their room on a listener.

## Cause

Nothing takes room back from pins, checkpoints and dead rows when the disk is short.

## Fix

None has been tried. Have `SpaceWatch` take it back in one order, on both engines.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
