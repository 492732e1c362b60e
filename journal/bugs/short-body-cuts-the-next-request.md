# A body that ends short takes bytes of another tenant's request

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of the proxy and the HTTP ports
- **Cases:** none

## How it showed

A call over HTTP/2 with no valid key stated 22 bytes, sent 12, and ended with a trailer. The next request on the proxy's connection to that listener lost ten bytes, and its tenant got 400. Ten such calls spoiled ten good ones.
The example store did the same after a refused put. A put that stated a length and ended with its head stored an empty object.

## Cause

HAProxy did not check a length against a stream that headers end until its commits d12edebe4a and 7e09e2a91. Both of our servers kept a connection after a refusal at the head, and dropped as many bytes as had been stated.

## Fix

- Both servers say `Connection: close` if they answer before a body has ended. They still read on, so that the caller gets the refusal, but take no further request.
- That protects neither another store nor the proxy's connections to itself. So the proxy reuses no connection after an HTTP/2 body that it has not seen whole. It refuses a stated body that ends with its head.

Shipping the proxy without HTTP/2 would also be safe, but would break jobs that use it.

## Tests and cost

`RequestEndTest` and `ProxyBystandersTest`. A refused body costs a new connection. So does each HTTP/2 upload through the proxy whose body does not arrive with its head.
