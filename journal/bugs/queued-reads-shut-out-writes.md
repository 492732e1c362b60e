# A client's queued reads shut out its writes

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** [a recorded history](../last-histories-of-0.4.0.md#after-the-last-fixes), model-labelled

## How it showed

One Java client made 12,000 reads and 3,000 writes a second, and every listener was killed. The followers were short of processor time, and answered 2,500 to 6,000 reads a second.
After about 9 s, the client refused 2,764 writes within 3 s, with `The client has too many calls in flight`. None was sent, so nothing was lost or in doubt.
Until then, no put or delete in that outage had taken over 370 ms. It showed in one of the three runs that were checked to their end.

## Cause

Reads and writes shared `maxInFlight`, which is 65,536 by default. Queued reads could take all of it before their deadline of 10 s.
So a failure of listeners could fail that client's writes, although the voters went on committing.

## Fix

Reads and writes are counted apart, and each may reach `maxInFlight`.

Keeping part of the one limit for writes was the first plan. It would refuse reads of a program that keeps exactly `maxInFlight` of them going, and an outage of listeners would still shrink the room for writes.

## Cost

A client that is full of both holds twice as many calls.

## Tests

`QuarryClientTest.readsThatFillTheClientShutOutNoWrite`. The run was `testing/history/run.py ranges` with `--writes 3000 --reads 12000 --location-bytes 600 --memory 24MiB`.

That run had counted as passed, so both rigs now fail on such a write. Failing on every failed write would fail on busy machines, since some callers wait only 150 ms.
The fault rig has one writer that waits a minute, and keeps a fault of listeners in force until one of its writes has ended. The recorder excuses a write that waited through a second in which its client, or all writes, stood still.
