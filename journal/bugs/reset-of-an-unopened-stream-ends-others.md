# One caller's HEAD ends the connection that other tenants' HEADs share

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of the proxy and the HTTP ports
- **Cases:** none

## How it showed

Beside HEADs with `Connection: Upgrade` and no valid key, about one in ten of another tenant's HEADs failed. A job that cancelled its HEADs over HTTP/2 failed a few too.

## Cause

HAProxy cannot put an upgrade on HTTP/2. Until its commit 42885be07 it then reset a stream that it had never opened, as it did for a HEAD that was cancelled before it left. Netty follows RFC 9113, and ends the connection.

## Fix

A node ignores such a reset, which keeps no state. The proxy sends a HEAD that offers an upgrade to Quarry.

## Tests and cost

`Http2BystanderTest.aResetOfAStreamThatWasNeverOpenedEndsNoOther` and `ProxyBystandersTest`. It costs one comparison for each frame.
