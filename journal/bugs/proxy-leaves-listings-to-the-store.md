# The proxy leaves Trino's listings to the store, and times out the store's slow ones

- **Kind:** availability
- **State:** narrowed
- **Found by:** model-run trials of the proxy
- **Cases:** none in this repository

## How it showed

- Trino asks for `RestoreStatus` in every listing, so none reaches a listener.
- In a bucket that is not marked, a ListObjectsV2 that takes the store 70 s gets 504 after 60 s. Version 1 succeeds.

## Cause

Any `x-amz-` header that the proxy does not know sends a request to the store. A listing that listeners refuse reaches the store through a backend with the common limit of 60 s, and not the store's 15 minutes.

## Fix

Listeners now judge a request's headers, and fill `RestoreStatus` from the record's `:x-amz-restore`. A page is read a second time, with whole records, only if it has an object of a class that can be restored.
The backend for two passes waits 15 minutes, as the store's does. HAProxy 3.5's default `chroot`, which hid the socket files, is turned off.

## Cost

If an archived object's headers are not whole, its status is unknown. The store then answers a first page. A later page has a listener's token, and gets 503, where the store used to answer the whole listing.
Leaving the element out would make a restored object look archived, and Trino can be set to skip those without a word.

## Tests

`StoreContractTest.trinosListingsReachAListener` and `aSlowListingOfABucketThatIsNotMarkedSucceeds`, and `ProxiedReadTest.aRestoreStatusComesFromTheRecordOrIsLeftToTheStore`.
