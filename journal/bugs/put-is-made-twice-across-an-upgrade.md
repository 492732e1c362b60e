# An S3 put is made twice when the lead passes from 0.4.0

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories
- **Cases:** testing/cases/records/put-is-made-twice-across-an-upgrade

## How it showed

An SDK's retry of a put was acknowledged under a leader of 0.4.0, and another writer then replaced the object. The leader stopped for its upgrade, and handed over.
The put's first attempt arrived under two seconds late, and overwrote the newer object. In the same way, a put with `If-None-Match: *` that had been told 412 took the lock.

It also showed if the first attempt reached its node at once and waited there in a pause. Neither release did it alone. It was found by reading, and no record of random faults met it.

## Cause

After [the fix for forked workers](forked-workers-writes-are-dropped.md), a first attempt under a known id was a new write, unless a note said that a retry had come.
`LeaderAnswers.isNewCall` took a missing note for proof that none had. A leader of 0.4.0 remembers answers, but writes no notes.

## Fix

[The fix for a proxy's resends](s3-retry-is-made-twice.md), which was written at the same time, covers it: an answer with no note admits no new call. That entry has the cost.

## Test

The case showed in four of four runs at `2df9d137`, two of them with `--paused`. Both forms hold at `2df91815`, where the late attempts get 504.
