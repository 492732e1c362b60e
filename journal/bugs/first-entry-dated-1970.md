# A paused leader could date a log's first entry 1970

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors, from the code

## How it showed

Only in a unit test. With no other voter heard for 10 s, `VoterClocks.logMillis` gave 0 for a new or restored log.
The meter would begin its periods in 1970, or take the entry for a reset.

## Cause

A leader with no readings holds the log's time, and such a log has none yet.

## Fix

There it takes the earlier of its own clock and the last one that it heard. Its own alone would not do: a jump of both of its clocks also ends its readings.

## Tests

`VoterClocksTest.aLogsFirstEntryAfterAPauseIsDatedByTheLastClockThatWasHeard` and `aLogsFirstEntryAfterAPauseIsNotDatedAheadOfTheLeader`.

## Cost

None. The entry is early by the length of the pause, as any later one would be.
