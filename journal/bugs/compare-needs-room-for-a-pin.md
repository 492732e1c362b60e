# `compare` fails while a node has no room for a pin

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to `import`, `compare` and `export`
- **Cases:** testing/cases/runbook/compare-needs-room-for-a-pin

## How it showed

1. Start a sole voter without TLS or listeners. Create the bucket `logs`, and mark it complete.
2. Call `open-pin` 256 times, with a `leaseMs` of 600000.
3. Run `compare`, with the present time as `--as-of`, on a CSV file that lists one key of `logs`.

In two runs of two, it waited for 60 s and exited with 5: `this node already holds as many pins as it allows this caller`. It compared nothing, and so cleared no mark.
With one pin closed, it exits with 4 and clears the mark. So does the `compare` of 0.4.0 with all pins held.

By reading, a credential's first pin usually displaces another's. So with TLS this mainly affects a credential that its readers share with `compare`.

## Cause

Since [the fix for wrong clocks](compare-excuses-writes-of-a-wrong-clock.md), `LogClock.read` opens a pin only to learn the cluster's doubts and resets. It does so at the start, and again for each set of mismatches.

## Fix

A caller that wants only a pin's reply asks for a lease of 1 ms, as mirrors and archivers already did. A node without room now gives it the reply, with a pin that is already lost. `compare` asks in that way.
So a mirror's or an archiver's call for settings or splits no longer waits for room either.

Going on without the settings was rejected: the command could again call a key changed, or different, because of a wrong clock.

## Tests

`PinAndScanTest.theShortestLeaseNeedsNoRoom` and `CompareLogTest.aNodeWithoutRoomForAPinIsEnough`.

## Cost

A node of 0.4.0 gives those settings only with a real pin. Until it is upgraded, `compare` needs room for one there, or exits with 5.
