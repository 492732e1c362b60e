# Through the proxy, a HEAD lacks headers that the store's GET has

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** a model-run reading of the manual's caveats
- **Cases:** none

## How it showed

A listener's HEAD gave no checksum, `Content-Encoding` or `Cache-Control`, so it disagreed with a GET of the same object.

## Cause

A record has no place for them.

## Fix

A checksum is only given to a HEAD that asks for it, so the proxy sends those to Quarry. Five other headers are kept as user metadata, under names that begin with a colon.
No S3 caller can send such a name, and nodes used to leave them out.

Fields of their own would have needed a format level, and a change to every tool that carries records.

Since 0.4.0, HEADs go to Quarry unless the bucket is [marked complete](../complete-buckets.md#headers). `?versions`, and any request with an `x-amz-` header that asks for more, always go there.

## Tests

`S3ReadTest.aHeadGivesTheHeadersThatTheDataLayerRecordedAndNoOthers` and `ProxyTest.listenersGetHeadsAndListingsAndNothingElse`.

## Cost

A HEAD that asks for a checksum loads Quarry. The recorded headers count towards the 2 KiB of user metadata.

## Unrecorded headers

In 0.4.0 the mark covered headers too, and [that lost data](rename-erases-unknown-headers.md). Such a HEAD now goes to Quarry, as `ProxyTest.aHeadGivesTheStoresHeadersThoughNobodyRecordedThem` checks.
