# The proxy gives 502 for an object with many metadata entries

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** proxy-fails-head-with-many-metadata-entries

## How it showed

A HEAD of an object with 120 short metadata entries got 502 through the shipped proxy. A listener served it.

## Cause

HAProxy takes 101 headers by default.

## Fix

`haproxy.cfg` allows as many as 2 KiB of metadata can make.

## Tests

`ProxyTest.aHeadGivesEveryEntryOfUserMetadata`.

## Cost

None.
