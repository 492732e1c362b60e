# DeleteObjects held more than it paid for

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of a listener with a heap of 64 MiB

## How it showed

Large replies to concurrent DeleteObjects ran such a listener out of heap, in five runs of five. That script was not kept.

## Cause

This comes from reading. Our own floods, of 32 callers with 1,000 short, long or escaped keys, did not end the listener even before the fix.

While its write was at the leader, a call paid only for its body. It held the keys twice, and five objects for each. Its reply repeats the keys, with escapes. That was built in one growing array, copied, and only then charged.

## Fix

The list and the write share the keys, and the call pays for their objects. `Forwarder` reserves the longest reply before it sends the write, so a refusal comes while nothing has happened. The reply is built in pieces.

## Tests

`S3WriteTest.deleteObjectsPaysForItsOperationsAndItsReplyBeforeItIsSent`. With `-Dfloods.http=true`, `FloodsTest` also sends the largest form of each operation to the JSON and S3 ports, from `HttpShapes`. CI leaves that out.

## Cost

A listener of 64 MiB forwards about three of the largest such calls at a time. Others wait up to 2 s, and then get 503.
