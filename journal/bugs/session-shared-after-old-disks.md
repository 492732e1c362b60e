# Two clients shared a write session after the voters went back to old disks

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of old disks
- **Cases:** none

## How it showed

After all voters went back to old disks, a put was acknowledged and never stored. A client of the lost log had written first: through `newSession()`, while the new log
was still behind its index, or as a listener that forwarded a JSON put. If that client had written more, the other's put ended as `OutcomeUnknown` instead.

## Cause

Session ids came from a counter in the log, so the new log gave them out again under the same history id. One client's write then passed for a retry of the other's.

## Fix

The leader draws each id at random (`SessionIds`): 61 bits, or 42 beside the owner's hash at format level 1. A session of the lost log is unknown in the new one, so its client
gets `SessionExpired` and opens another. Every release treats an id as a plain number, so no format or request changes, and older clients are protected too.

## Tests

`WriteSessionsTest.aSessionOfALostLogIsNobodysInTheNext`, and on real processes `OldDisksTest.aClientOfTheLostLogSharesNoWriteSession` and `norDoesAListenerThatStillHoldsThatLog`.

## Cost

An id takes nine bytes in each write's request and log entry, up to eight more than before. The effect on throughput was not measured.

## What remains

Two sessions can still share an id if leaders of 0.2.0 or earlier opened both. Otherwise the chance is one in 2⁶¹ for each pair, or one in 2⁴² for one credential at level 1.
