# A mirror that cannot read its archive confirms what the archiver disputed

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** a reading of the code, in independent model-run testing of Ledgerview
- **Cases:** none

## How it showed

The clocks drift and return while no mirror runs, and the archiver disputes that time. If the archive cannot be read when the next mirror first agrees, the misdated periods become exact. It showed in the test below, and was not tried with real programs.

## Cause

`ClockAudit` asked the archive once, and only warned if that failed.

## Fix

The mirror disputes all the time that it missed, and asks again every 10 s. Once the archive answers, the archiver's disputes take the place of that one.
Holding back the agreement would have been simpler, but then a wrong `--archive` would keep every later period provisional too.

## Tests

`WitnessedBillsTest.andUntilItCanReadTheArchiveThatTimeIsProvisional`.

## Cost

If the mirror restarts or loses its database before the archive answers, or that time borders on another dispute, those periods wait for `ledgerview confirm-clocks`.
