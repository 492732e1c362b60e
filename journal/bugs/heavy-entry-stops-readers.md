# One accepted batch stopped billing, the change stream or a small listener

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/rename-batches-crash-ledgerview, writes/one-batch-blocks-json-changes-for-good, writes/one-batch-stalls-mirror-behind-small-listeners, writes/one-batch-kills-small-listeners

## How it showed

A batch of 40 KB that renamed 1,000 large objects onto others was acknowledged. Ledgerview then ran out of heap at each start, or waited for
good behind a 256 MiB listener. JSON's `changes` answered "split it up" at that entry on every node. A 64 MiB listener exited.

## Cause

Nothing bounded an entry by what its readers hold. A rename logs three records, so an entry could have 31 MB and three million metadata
names, which take twenty times their size when parsed. A node called a reply that could never fit a passing overload.

## Fix

- `Decision` refuses a write that weighs over `Limits.WRITE_WEIGHT`, 12 MiB, and logs the refusal, so that a late copy of the request gets
  the same answer. An entry ends at 1 MiB of weight. The limit holds 1,000 deletes of the largest records, and `Limits` checks that.
  A first limit of 10 MiB refused the batches of `SmallNodeTest`, which overwrite 1,000 large records.
- Those deletes alone have a million names, so a charge for each name would bound nothing. Readers avoid parsing them together instead.
  JSON translates one change at a time (`SplitMessage`), Ledgerview drops the fields that no view sees (`LeanPages`), and an archive's reader
  decodes a heavy page only when it is asked for. All of this holds for entries that are already logged.
- `ChangeFeed` gives a heavy entry a page of its own, and does not decode one that is too large for the node. Such a reply says so, and the client asks a larger node.
  At first it weighed the whole entry, so one tenant's batch stopped every tenant on a 64 MiB listener. Later testing found that. Only what a reader may see counts.
  It also ended that listener with entries that fitted its budget for replies, but not six times in its heap. `Sizing.changeEntryBytes` leaves room for applying.
- A 64 MiB listener needed more. `Applier` holds one heavy entry at a time, and `RelayAppender` takes no more while one is about to be applied.
  The entry is unpacked and framed for the log outside the heap, hashed in parts, and applied without its old records. The store flushes its
  buffers first, and the collector may take idle ones. With the limit alone, one such batch passed, and ten in a row did not.

## Tests

`SmallestListenerTest`, `WriteWeightTest`, `LargePayloadTest`, `ReadRoutingTest.aReplyThatIsTooLargeForEveryListenerComesFromAVoterAndOtherReadsStay`,
`HeavyInputTest`, `HttpBudgetTest.anEntryWithAMillionMetadataNamesIsTranslatedAChangeAtATime`,
`ChangeFeedTest.anEntryThatIsTooLargeForThisNodeEndsThePageBeforeItAndIsLeftToAnother`, `ClientConnectionTest.aReplyThatCouldNeverFitIsNotCalledAnOverload`.
`ChangeFeedTest.aReaderThatKnowsNoOtherNodeGetsSuchAnEntryAllTheSame` is expected to fail.

## Cost

A batch of more than 300 very large records can be refused, where it was atomic before. Its caller must split it. Listeners take entries of over
2 MiB one after the other, and unpacking one briefly takes up to twice its size outside the heap.

## What remains

A page is one reply, of at most a tenth of the node's heap. So a node with less than 512 MiB cannot give the heaviest entries that 0.2.0
logged, and one of 64 MiB none of over 2 MiB. A JSON reader must itself turn to a larger node. A 64 MiB listener applies an entry of 17 MB
from 0.2.0, but not its heaviest, of 29 MB: give it a larger heap once, or empty its folder. No test shows that listener.
