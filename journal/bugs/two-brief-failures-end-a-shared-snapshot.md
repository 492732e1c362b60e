# Two brief failures end a shared snapshot that is still alive

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to the client's routing and snapshots
- **Cases:** none kept; no release has the bug

## How it showed

One client opened a snapshot with a lease of 8 s, and another read it by its token five times a second.
The node was paused twice for a second, 9 s apart, and the opener made one call in each pause.
Its second call failed with `PIN_LOST`, and its third was answered. Without the first pause the second call gave `UNAVAILABLE`.

## Cause

`PinLease` counted all the time since the first failed call as time in which the node was away, though it had not asked in between.

## Fix

Once a snapshot has a token, a gap between two failed calls counts as at most a quarter of the lease.
Without a token nobody else can renew the pin, so the whole gap still counts.

Counting only the time within calls was rejected: a caller without retries fails at once on a dead node, and would hardly ever hear `PIN_LOST`.

## Cost

A caller that seldom uses a shared snapshot of a dead node may need five calls to hear `PIN_LOST`.

## Tests

`SnapshotTest.twoFailuresFarApartDoNotEndASnapshotThatOthersMayHaveRenewed` and `aSharedSnapshotEndsHoweverSeldomItsCallsFail`.

## What remains

A client cannot see other holders. If all its own calls fail for the lease, it says `PIN_LOST` even though they still reach the node.
