## Fix

While a request has been arriving for half a second, the node sends what a ping's answer would be, at most twice a second (`ClientChannel`). Clients of every release take that as a sign of life.

Counting the bytes that leave the client was dropped on paper. The kernel's buffer hides the last megabytes, and a proxy may swallow them.

## Tests

`ClientChannelTest.aClientHearsFromTheNodeEverySecondWhileItsRequestArrives`.

## Cost

A few bytes a second while a request is slow to arrive. The client's other writes still wait behind it. The leader must run 0.3.0.
