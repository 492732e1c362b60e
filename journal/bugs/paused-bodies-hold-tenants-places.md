# Refused calls with paused bodies hold tenants' places in the proxy

- **Kind:** security
- **State:** narrowed
- **Found by:** independent model-run testing of the proxy and the HTTP ports
- **Cases:** none

## How it showed

100 JSON calls named a tenant's access key without its secret, and paused in their bodies. Each got 403, but that tenant's later pages and calls then got 503. With 1,100 calls and made-up keys, all tenants' listings failed.

## Cause

HAProxy waits for a body only until its buffer is full. It keeps the request's places until the body ends, even after the answer. It also read the last `Authorization` header, and a node the first.

## Fix

- Only a call that has arrived whole takes a key's place. The others share 32 places of their own, in `long_calls`.
- While more than 16 of those are taken, the proxy passes a refusal on and closes at once, so refused calls cannot fill them. Doing so always would cost a caller that is still sending its refusal.
- A later page with a body gets 400 from the proxy. The proxy reads the first `Authorization` header.

## Test and cost

`ProxyBystandersTest.aPausedBodyHoldsNoPlaceThatAJobNeeds`. A call of over about 30 KB takes two passes. HEADs in two passes have 118 connections, where they had 150.

## What remains

A caller that does not read its refusal, as with an HTTP/2 window of 0, keeps a place of the key that it named until the proxy's timeout of 60 s (`anUnreadRefusalHoldsNoPlaceOfTheKeyThatItNamed`, expected to fail).
HAProxy cannot give a place back before its stream ends. Refusals without bodies would pass a closed window, but not a caller that stops reading its socket.

By reading, a tenant with a valid key can also pause 32 long calls, and delay others' long calls until listeners cut them.
