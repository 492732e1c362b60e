# A Python call waits past its timeout

- **Kind:** hang
- **State:** fixed
- **Found by:** independent model-run testing of the clients
- **Cases:** none

## How it showed

With no listener, 320 stats with a timeout of 1 s took 10.5 s to fail. A file system paid for its fall-back once for every 32 queued calls.

## Cause

A call's time began only once it had one of the 32 places.

## The fix

The wait counts from the call's start, or from the client's last answer if that is later, so a long queue that moves is still served. When a file system's call runs out of attempts, those queued behind it go to the store too.

## The test

`test_calls_that_wait_for_a_place_fail_with_those_ahead`.

## The cost

None.
