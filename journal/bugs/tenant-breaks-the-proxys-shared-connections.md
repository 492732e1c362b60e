# One tenant stalls or breaks the proxy's shared connections

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of security
- **Cases:** `security/one-tenant-stalls-the-proxys-shared-connections`, `security/one-tenants-head-breaks-other-tenants-reads`

## How it showed

Other tenants' HEADs hung beside unread listings, and failed beside a HEAD with a `response-content-disposition` of 55,000 bytes.

## Cause

A tenant could make a reply on a shared HTTP/2 connection larger than HAProxy's buffer.

## Fix

Only HEADs share connections. Those with `response-` parameters, a body, or an outsize URL or headers go to Quarry.

Passing `&` to `url_param`, so that it would not split at a semicolon, was tried. HAProxy 2.6 then did not find a query's first parameter.

## Cost

Short listings use HTTP/1.1, and wait for the same 64 connections to each listener as long ones. A tenant that leaves that many pages unread still delays others' listings.

## Tests

`ProxyTest.listenersGetHeadsAndListingsAndNothingElse` for `response-`. Only the case covers the stall.
