# A mirror that cannot read its archive confirms what the archiver disputed

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview, and of the operator's tools
- **Cases:** archive-outage-makes-disputed-periods-exact and hung-archive-stops-billing, which are kept outside this repository

## How it showed

The clocks drift and return while no mirror runs, and the archiver disputes that time. If the archive cannot be read when the next mirror first agrees, the misdated periods become exact. If the archive hangs instead, the meter moves only once in 90 s.

## Cause

`ClockAudit` asked the archive once, on the meter's thread, and only warned if that failed. A read that took long left more unwatched time, and so led to another.

## Fix

`UnwatchedSpan` asks on another thread. Meanwhile the stored agreement stays where it was, so a mirror that dies leaves the question to the next.
If the archive fails, or is silent for 10 s, the mirror disputes all the time that it missed, and asks again every 10 s. Once the archive answers, the archiver's disputes take the place of that one.

The first fix still asked on the meter's thread, and its retries would have made a hang worse. Holding back the agreement for good would have been simpler, but then a wrong `--archive` would keep every later period provisional too.

## Tests

`WitnessedBillsTest.andUntilItCanReadTheArchiveThatTimeIsProvisional`.

## Cost

If the mirror restarts or loses its database after the archive has failed and before it answers, those periods wait for `ledgerview confirm-clocks`.
