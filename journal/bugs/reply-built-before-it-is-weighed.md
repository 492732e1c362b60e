# One read, or a run of overwrites, ended the smallest listeners

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the clients and of the core
- **Cases:** clients4/stat-many-kills-smallest-listeners, core4/stat-many-ends-smallest-listener, clients4/heavy-overwrites-kill-smallest-listener

## How it showed

One `statMany` of 1,000 large records ended each 64 MiB listener in turn with `OutOfMemoryError`. So did some twenty batches of
overwrites that weighed nearly 12 MiB, with no reader. A JSON list whose page was too large to parse got 400, as if the request were at fault.

## Cause

A small node cuts a reservation down to what it has, and the read then built its whole reply, in an array that doubles.

The overwrites looked like the cost of raising the weight limit from 10 MiB. A heap dump showed otherwise: a large entry was unpacked outside the
heap and then wrapped in a `ByteString`, which copies a direct buffer. So 11 MB of it were in the heap after all.

## Fix

- `Sizing.maxReplyBytes` bounds every reply that can be large. `FoundRecords` weighs a many-key stat's rows as they are found, on voters and
  listeners alike, and builds the reply in one array. A list of buckets stops when it passes the bound, and a scan's page ends there.
  The refusal is the one that sends the Java client to a larger node.
- `PlainBytes` reads the direct buffer itself.
- `Exchange` gives that same refusal for a page that it could never parse.

## Tests

`LoopReaderTest.aReplyIsRefusedOrEndsEarlyOnceItOutgrowsTheNode`, `LargePayloadTest.aPackedOneIsNeverWholeInTheHeap`,
`SmallestListenerTest.itFollowsALongRunOfTheHeaviestOverwritesBesideLargeReads`, `LargePageTest.aPageThatCouldNeverBeParsedIsLeftToALargerNode`.

## Cost

A 64 MiB node refuses a many-key stat of over 3 or 4 MiB, depending on the collector. It used to answer up to 6 MiB when it survived.
