# A listing that listeners cannot read gets 503 for good

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the proxy and the HTTP ports
- **Cases:** none

## How it showed

Through the proxy, a listing with a URL of 18 KB, a control character in a header or an unknown `Expect` got 503 every time. One whose request line had the whole URL got 400. The example store closed the connection on the first two.

## Cause

A listener refuses these before it judges them, so its reply names no route. The proxy turned every such reply into 503.

## Fix

The proxy sends first pages with long heads or an `Expect` to Quarry, as it did long HEADs. It cuts the host from a whole URL, and passes on a listener's 400 if Quarry will not be asked. The example store answers a malformed head with 400.

## Tests and cost

`ProxyBystandersTest.aReadThatListenersCannotTakeGetsAFinalAnswer` and `RequestEndTest`. Quarry answers listings whose URL or headers exceed 8 KiB.
