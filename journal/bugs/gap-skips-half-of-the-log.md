# After a gap, billing skips half of the log

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to billing
- **Cases:** mirror8/gap-skips-half-of-the-log

## How it showed

A mirror was stopped under load, and the log was trimmed past it. At its next start, periods that lay wholly in the log stayed incomplete, though nobody was writing.

## Cause

`bucket_usage` was a few entries ahead of the meter, and also before the log's start. The meter spent its first rewind on those totals, and got nowhere.
So the first real rewind counted as the second try, which leaves half of the log on purpose.

## Fix

`MeterMirror` counts a rewind only if it went back. One that does not still moves the meter on to the totals that it began with.

## Tests

`GapsTest.totalsFromBeforeTheLogsStartCostNoneOfTheLog`.

## Cost

None is known.
