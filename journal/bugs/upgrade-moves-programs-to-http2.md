# An upgrade moves JSON programs to HTTP/2, where they fail

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of upgrades
- **Cases:** upgrade/json-program-fails-over-http2-after-upgrade

## How it showed

A program with 200 threads on the JDK's `HttpClient` worked with 0.3.0. With 0.4.0, half of its requests failed with `too many concurrent streams`.

## Cause

Nodes began to prefer HTTP/2 in TLS's negotiation. That client then keeps to one connection, and fails the requests beyond its 100 streams.

## Fix

A caller that offers both versions gets HTTP/1.1. The proxy offers only HTTP/2, and is not affected. More streams would only move the failure, and a setting would leave the default wrong.

## Cost

A client that wants HTTP/2 over TLS must offer it alone. The JDK's cannot, and goes back to one connection for each request in flight.

## Tests

`SecureClusterTest.aCallerThatOffersBothVersionsOfHttpGetsTheOneWithoutALimitOnStreams`.
