# A client's large batch never crosses a slow link

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the Java client
- **Cases:** large-batch-never-crosses-slow-link

## How it showed

A batch of 4 MiB needs 7 s at 5 Mbit/s. It ended as unknown after 40 s, and small puts failed meanwhile.

## Cause

The ping waits behind the frame, so the client closes a healthy link after 3 s.

## Fix

While a request has been arriving for half a second, the node sends what a ping's answer would be, at most twice a second (`ClientChannel`). Clients of every release take that as a sign of life.

Counting the bytes that leave the client was dropped on paper. The kernel's buffer hides the last megabytes, and a proxy may swallow them.

## Tests

`ClientChannelTest.aClientHearsFromTheNodeEverySecondWhileItsRequestArrives`.

## Cost

A few bytes a second while a request is slow to arrive. The client's other writes still wait behind it. The leader must run 0.3.0.
