# The record is the commit

## The problem

Up to 0.5.0 the manual let a store keep its own index, and asked only that it record each write before it answered. Model-run trials with SeaweedFS behind the proxy got wrong answers from that:

- A gateway that was killed between storing and recording hid a Delta commit for good. Both later appends failed after 15 tries.
- Deleting an old version hid the live object.
- An expired object stayed listed, with HEAD 200 and GET 404.
- A bucket's policy was not applied to HEADs and listings.

The example store had no second index, but spoke no S3. So no job had ever run on a store that was right.

## The options

| | Two indexes, kept equal | Hooks in HAProxy | One index |
|---|---|---|---|
| The store must | Open an intent before each change, and fence a gateway's late commits | Nothing | Answer from the records |
| New code in the service | About 3,000 lines, estimated | | The proof of a mark |
| A listing of a folder with 100 writes a second | 86% meet an intent, and wait tens of milliseconds (estimated) | The same | No wait |
| Right after a crash | In a bounded model | No | Yes |

**Two indexes.** [The model](two-indexes-model.patch) is model-written, bounded, and no proof. Apply the patch, which also has the results, and run `python3 check.py variants` in its folder; the other arguments are `pairs`, `large` and `seeds`.
A key in doubt has a row with its open intents and a stamp, and reads of it wait or go to the store. That held in 67 exhaustive scenes of up to three gateways (8 million states), and in 10,000 random runs of seven.
Every simpler variant failed:

| Variant | Counterexample |
|---|---|
| HEAD the store, then record, as our recorder does | Two gateways record in the other order, and hide an acknowledged write with no crash |
| The last intent to close wins | Its HEAD predates the other write |
| Settle an intent when it is overdue | The write lands after the HEAD |
| Only overdue intents divert reads | A GET shows an object, and then HEAD gives 404 |
| Infer a delete from its request | A refused or versioned delete hides a live object |

Only the store can end an abandoned intent, by a fence that S3's API lacks. So this design also needs changes to the store's own code, which removes its one advantage.

**Hooks.** With Lua hooks in HAProxy 2.6.12, a store committed after the proxy's 504, and the closing hook never ran.

**One index** was chosen. An existing store has to migrate, and until then gains nothing.

## The example's S3

| Option | Verdict |
|---|---|
| A library that serves S3 | Not tried. Its headers and listings would be a second implementation, to be kept equal to the listeners' |
| Stream bodies through a node's own HTTP pipeline | Rejected by reading: its budget and its measure of a write's age assume small bodies, and it is the main job's hot path |
| The node's operations, on a blocking connection | Chosen. HEADs, listings, deletes and conditions are the node's classes. Checksums and chunk signatures became streams, which nodes now use too |

A put costs three log writes and two reads, and a part four writes. Its speed was not measured.

## What was not foreseen

- **Tokens.** With the node's code, the store issued a listener's continuation tokens. The proxy would have sent the second page of an unmarked bucket to a listener, which refuses it. The store's tokens now have a prefix.
- **Retries.** The leader answers an SDK's retry only if it would leave the same record, and two attempts have different blobs. So every retry after a lost answer would have got 504. The store now answers 200 if the key holds the same bytes and headers, and the put has no condition.
- **Two locations for one file.** The leader counts locations, not files. If `other/7.dat` and `7.dat` both named a file, a tenant could free it by deleting a record of its own. Each file has exactly one location.
- **Staging uploads** would have shown in ListMultipartUploads, where a job that cleans up aborts them. They carry a marker in their attributes, which the objects of plain puts keep.
- The Java SDK sends `Content-Encoding` twice when an object has one. The first test of copies found that.

## Tests

`ObjectStoreCrashTest` halts the store at five steps of four kinds of write, behind the proxy. `StoreContractTest` repeats the four trials above, where the example refuses versions, lifecycle rules and policies with 501. `StoreWithOwnIndexTest` shows that SeaweedFS cannot be marked.

## A test that has yet to join the suite

[This patch](example-store-failover-test.patch) kills the leader twice under the example's writers and collector. It passed once, and has not been shown to pass on crowded cores. Until it has, no test in the suite kills the leader under the example.

## Details that the manual leaves out

These held for 0.6.0.

### Building an object store: writing

- **A retry** must not undo a later write. Send step 3 with [the SDK's id](../docs/concepts/retries.md), and only while the caller's connection is open. The example confirms a repeated put with no condition if the key holds the same bytes, and gives it a new version.

### Building an object store: reading

The example's locations name their bucket, and it answers 403 for a record in any other. A copy within a bucket shares the blob, and a copy between buckets writes a new one.

### Building an object store: freeing blobs

Only a sweep finds the blob of a writer that took over an hour, and then died. To start one in the example, stop it and delete `.cursor` in its folder.

### Building an object store: the example's folder

| Case | What happens |
|---|---|
| The volume goes away. | Writes fail, and the collector waits. |
