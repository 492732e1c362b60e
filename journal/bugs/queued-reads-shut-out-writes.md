# A client's queued reads shut out its writes

- **Kind:** crash or hang
- **State:** open
- **Found by:** [a recorded history](../last-histories-of-0.4.0.md#after-the-last-fixes), model-labelled

## How it showed

One Java client made 12,000 reads and 3,000 writes a second, and every listener was killed. The followers were short of processor time, and answered 2,500 to 6,000 reads a second.
After about 9 s, the client refused 2,764 writes within 3 s, with `The client has too many calls in flight`. None was sent, so nothing was lost or in doubt.
Until then, no put or delete in that outage had taken over 370 ms. It showed in one of the three runs that were checked to their end.

## Cause

Reads and writes share `maxInFlight`, which is 65,536 by default. Queued reads can take all of it before their deadline of 10 s.
So a failure of listeners can fail that client's writes, although the voters go on committing.

## Fix

Not yet made. The client should keep part of its room for writes. A second client for writes has a limit of its own.

## Tests

None yet. The run was `testing/history/run.py ranges` with `--writes 3000 --reads 12000 --location-bytes 600 --memory 24MiB`.
