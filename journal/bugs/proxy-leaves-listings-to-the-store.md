# The proxy leaves Trino's listings to the store, and times out the store's slow ones

- **Kind:** availability
- **State:** open
- **Found by:** model-run trials of the proxy
- **Cases:** none in this repository

## How it showed

- Trino asks for `RestoreStatus` in every listing, so none reaches a listener.
- In a bucket that is not marked, a ListObjectsV2 that takes the store 70 s gets 504 after 60 s. Version 1 succeeds.

## Cause

Any `x-amz-` header that the proxy does not know sends a request to the store. A listing that listeners refuse reaches the store through a backend with the common limit of 60 s, and not the store's 15 minutes.

## Tests

`StoreContractTest.trinosListingsReachAListener` and `aSlowListingOfABucketThatIsNotMarkedSucceeds` are expected to fail.
