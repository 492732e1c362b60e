# Two headers of WebSocket give a GET eight bytes of the next request

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of the proxy and the HTTP ports
- **Cases:** none

## How it showed

A listing with no valid key had `Sec-WebSocket-Key1` and `Sec-WebSocket-Key2`. The next request on that connection from the proxy lost eight bytes, and its tenant got 400.

## Cause

Netty gives such a GET a body, for an old draft of WebSocket. HAProxy gives it none.

## Fix

In `RequestDecoder`, which every port and the example store use, a request with no length and no transfer coding has no body.

## Test and cost

`RequestEndTest.aRequestThatIsWholeLeavesTheNextWhole`. It costs two look-ups of headers, and nothing for a plain HEAD or GET.
