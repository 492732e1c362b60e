# The example's collector spun once it was interrupted or its client was closed

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** clients12/collector-spins-after-interrupt

## How it showed

After `shutdownNow()` or `client.close()`, an embedded `Collector.run()` printed about 20,000 lines a second, and did not end.

## Cause

It retried every `UNAVAILABLE` with no pause. An interrupted call and a closed client have that code too, and fail at once.

## Fix

It throws `InterruptedCallException` on, and pauses for a second before any other retry. A closed client looks like an outage, as programs may expect,
so the collector then tries once a second until it is interrupted.

## Tests

`ObjectStoreMishapsTest.aCollectorMayStartBeforeTheFirstWriteAndEndsWhenInterrupted` and `aCollectorWhoseCallsFailAtOncePausesBetweenThem`.

## Cost

Blobs are freed up to a second later after an outage.
