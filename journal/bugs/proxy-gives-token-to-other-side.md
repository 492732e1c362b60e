# The proxy gives a listing's token to the other side

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** clients/proxy-listing-skips-keys-when-listeners-go-unready

## How it showed

The listeners went unready between two pages, and a listing of 100 keys gave 20, or 120, with no error. The store read a listener's token as a key.
ListBuckets on a listener likewise read any token as a bucket's name.

## Cause

`haproxy.cfg` routed each page only by whether a listener was ready.

## Fix

The proxy routes a page with a token by the token's shape. ListBuckets' tokens end in a checksum, and any other is refused.

A new fixed prefix was the first idea. During a rolling upgrade, the proxy would then have sent the old listeners' tokens to the store, which is this bug
again. So objects' tokens are unchanged, and are known by their first byte. Buckets' tokens are made so that an old listener reads them rightly.

## Tests

`ProxyTest.aListingStaysWithTheSideOnWhichItBegan`, and `S3ReadTest.aTokenOfAnotherServiceIsNotTakenForABucketsName`.

## Cost

A listing that began on a listener gets 503 while none is ready. A token of the store that has the shape of ours goes to a listener, whose checksum
refuses it. A paged ListBuckets that began on a listener of 0.2.0 is refused by a newer one, and must begin again.
