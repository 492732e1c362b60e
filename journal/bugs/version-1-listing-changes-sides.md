# A listing of version 1 changes sides and skips keys

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of analytics jobs
- **Cases:** `engines/version-1-listing-changes-sides-and-skips-keys`

## How it showed

ListObjects gave 10 of 20 keys when the bucket was marked between two pages.

## Cause

A marker does not say which side gave it, and the store listed in another order.

## Fix

The proxy sends these listings to Quarry.

A client that pages with `start-after` can still change sides. Sending those pages to Quarry would make it change every time, since its first page has no such parameter.

## Cost

Quarry serves every listing of version 1.

## Tests

`ProxyTest.listenersGetHeadsAndListingsAndNothingElse`.
