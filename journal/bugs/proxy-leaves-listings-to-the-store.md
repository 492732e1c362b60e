# The proxy leaves Trino's listings to the store, and times out the store's slow ones

- **Kind:** availability
- **State:** fixed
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

If an object's headers are not whole, its status is unknown, and the store answers. The first fix got two things wrong, which testing found.
It took a missing header of an `INTELLIGENT_TIERING` object for no restore, since most such objects are not archived. And a later page, which has a listener's token, got a lasting 503 at an unknown status.

| For that later page | Verdict |
|---|---|
| Leave the element out | A restored object would look archived, and Trino can be set to skip those without a word |
| Look ahead from the first page | It reads the whole prefix twice, and a record can arrive afterwards |
| The listener signs a new request with `start-after`, and forwards that | It needs forwarding, has only 4 s, and has the store serve what no job signed |
| **A listener begins only a listing that it can finish** | Kept. That is one page, or any listing of a bucket with the setting `s3-restores` |

So without the setting, a long listing goes to the store as in 0.5.0, after a listener has read one page in vain. With it, the first page is read twice.

## Tests

`StoreContractTest.trinosListingsReachAListener` and `aSlowListingOfABucketThatIsNotMarkedSucceeds`, `ProxiedReadTest.aRestoreStatusComesFromTheRecordOrIsLeftToTheStore` and `aListingWithRestoresBeginsOnlyIfEveryLaterPageCanBeGiven`.
