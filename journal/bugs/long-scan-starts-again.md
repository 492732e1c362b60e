# An export, backup or base starts again when its pin is lost

- **Kind:** crash or hang
- **State:** open
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** none

## How it showed

Each begins again when its listener restarts or gives up the pin. At full size it may never end. One write p99 was 1.9 s while a base was copied, with no control run. [A smaller run with one](../rows-without-a-case.md) did not show it.

## Cause

They read one pin on one node, and are not paced.

## Fix

None has been tried. Scan without a pin and apply the changes, as Ledgerview does.

## Tests

`BackupWriterTest.aBackupEndsThoughNoPinLastsForAllOfIt` is expected to fail.
