# Budgets of memory miss what requests and data grow into

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of stores, listeners and heavy loads
- **Cases:** stress/bursts-of-puts-kill-the-smallest-listener, store/long-folder-names-exhaust-a-listeners-heap, fleet/children-that-fall-behind-kill-a-small-relay, store/one-packet-of-lists-exhausts-a-listeners-heap, store/lists-waiting-for-the-disk-fill-a-small-heap, stress/pinned-bucket-details-exhaust-a-listeners-heap, stress/one-list-of-buckets-kills-the-smallest-listener, stress/forwarded-previous-records-exhaust-a-listeners-heap, stress/opening-pins-exhausts-a-listeners-heap, archive/export-of-many-policies-exhausts-its-heap

## How it showed

Listeners with small heaps exited with `OutOfMemoryError` under valid requests. After bursts of puts, one did so at every restart. `export --archive` exhausted 1 GiB over 36,000 buckets with 30 KiB of settings each.

## Cause

- Every replica keeps idle clients' unsettled answers in its heap, and `Run.readRoot` keeps each index page's first key. Nothing counts either.
- Each `ChildFeed` fetches its own copy of a large entry. Giving the feeds turns was not enough: a heap dump of a listener with no child showed a second such entry. `LogStart` read the log's oldest one, for its time, whenever the log was trimmed.
- `PlainAnswers` limits pages in their grouped form, and `LoopReader` lets 8,192 reads wait, whatever the heap.
- Each pinned page of buckets replays the whole `UsageJournal`.
- ListBuckets' XML, forwarded `previous` records and a pin's settings are not reserved before they are made.
- `Exporter` held every bucket's settings at once. That is fixed: `BucketSpool` keeps them on the disk. So did `import`, which now has `ConfigSpool`, as `CommandHeapTest` shows.

## Fix

Memory that callers or data can grow is reserved before it is allocated, or has a bound that follows from the heap.

| What grew | Now | Test |
|---|---|---|
| Plain pages of one packet | `PlainAnswers` stops at 512 KiB, and drops a longer array | `FloodsTest` |
| Reads that wait for the disk | `Call.hold` charges 1 KiB for a stat and 12 KiB for a list. A read whose caller has gone ends | `BatchedReadsTest` |
| Totals of buckets | A pinned page keeps only its own buckets' notes. The shared map has a bound, past which reads do the same | `BucketUsageTest`, `FloodsTest` |
| XML of buckets and uploads | It is held once, in pieces, and refused once it could never be sent | `XmlTest` |
| Forwarded `previous` records | `Forwarder` reserves the worst case first. If that could never fit, the batch waits for all the room for large replies | `ForwarderTest` |
| `previous` as JSON | It stops at the budget for replies. The reply then has `previousGone`, where 0.4.0 closed the connection | `HttpBudgetTest` |
| Pins | They reserve their settings and splits. `PrefixSplits` counts keys without keeping them | `FloodsTest` |
| Sessions' answers | `PackedSession` takes about 5 bytes for each, and only a leader unpacks them | `PackedSessionTest` |
| Roots of runs | `Root` keeps at most a thousandth of a run's size, and a search reads the index pages in between | `SmallHeapTest` |
| Heavy entries for children | `HeavyFeeds` gives them turns | `HeavyFeedsTest` |
| A heavy entry's rows | A listener's store drains the decoded rows as it copies them, so the heap holds an entry twice and not three times | `WriteWeightTest`, `SmallHeapTest` |
| An entry too large to send | `ChangeFeed` refuses it by its length in the log, unread, if the reader has no filter | `ChangeFeedTest` |
| The log's oldest entry | `LogStart` passes over those that the heap has no room for, and reports the next one's time | `LogStartTest` |

`FloodsTest` floods a voter of 256 MiB and a listener of 64 MiB with the shapes in `WorstShapes`, which does not compile if an operation or a kind of write lacks one. No format changed.

## Cost

- A listener of 64 MiB forwards one large JSON batch with `returnPrevious` at a time, however small its records are, since it cannot know their size until the write has taken effect. Other such batches, and large reads, wait up to 2 s and then get `Unavailable`.
- Opening a pin reserves 1.2 MB, so a listener of 64 MiB opens about five at a time.
- Where parting keys are long, a lookup through the index reads up to about seven more pages, and splits are coarser.
- A relay of 64 MiB sends heavy entries to one child at a time, and a silent child delays its siblings by up to 2 s.

## Not chosen

- Refusing, as `InvalidArgument`, a batch whose worst `previous` could never fit. That was the first fix. Independent model-run testing of it objected that a listener of 64 MiB then refused every batch of over about 300 operations, even of small records, which 0.4.0 served. With the wait instead, the case's 72 batches of 1,000 records of 6 KB were all answered whole.
- Letting the reply of `previous` overdraw the budget. The listener applies the same heavy entry at that moment, so the heap has no room.
- Cutting each root key to the prefix that parts it from its neighbour. Names that share half of their length would still take 2% of the store.
- Cutting the budget for requests to what applying leaves, which is 5 MiB of a heap of 64 ([the patch](../requests-within-the-heap.patch)). We guessed that callers filled the heap, and heap dumps showed otherwise.
  With the cut, the listener still died under reads on all three ports, and it would have refused JSON batches of over about 1.4 MB.
- Keeping heavy entries outside the heap. A `ByteString` copies a direct buffer.
- Having a heavy entry wait for callers' memory. Reads that hold it may be waiting for that entry.

| In the heap at its exhaustion, in MB, before rows were drained | Whole budget | Cut budget |
|---|---|---|
| The directories of the test's jars. The release's take about 2 | 10.7 | 10.7 |
| The entry | 10.0 | 10.0 |
| Its decoded rows | 8.1 | 8.2 |
| Their copy in the write buffer | 6.7 | 8.2 |
| A merge's index and scratch space | 6 | 5.5 |
| Requests and replies, about | 6 | 6 |

## What later dumps held

Each dump of the flood on all three ports was walked from its roots, with the stack of the allocation that failed. In four of five whose stack was read, that was the next entry of 10 MB, as it arrived. Callers held 3 to 17 MB, of a budget of 24.

| Also in the heap | Cause | Now |
|---|---|---|
| A flushed write buffer, 9 MB | A read had its view when the store made room. Views were freed only after the heavy step | The step waits up to a second for such reads (`WriteWeightTest`) |
| The last entry, already written | `LogWriter` kept its list of jobs through the sync, though its backlog counted as empty | It clears the list |
| The last entry, already applied | Probably a dead variable of `ApplyThread`, as in the row above | The variable has a method of its own |
| The last entry, being applied | Probably: a child acknowledged an entry that had waited a second for its commit | It waits for as long as its parent has committed no more |
| The same, after a checkpoint | Over 64 entries behind, a listener receives while it applies, or it would fall behind its parent's log | **Not fixed** |
| The last entry's buffer, 8 MB, beside 17 MB for callers | Nothing holds an entry back while a buffer is flushed | **Not fixed** |

Only the first has a test of its own. `HeavyEntryTest` checks that the held acknowledgement survives a change of leader. The serial collector adds to the problem: an entry that does not fit the old generation stays in eden, which has room for one.

**The budgets do not add up at 64 MiB.** The worst sum is about 17 MB of classes and scratch space, two entries of 13, a buffer of 13, and three eighths of the heap for callers. That fits from about 96 MiB.
The test's class path takes 8 MB more than the release's. Given that much more heap, the listener lived through two runs of 130 s, on a busy machine. No such run was made before the fixes.

## The log comes first

Static budgets cannot add up at 64 MiB without refusing large reads for good, though heavy entries are rare. So the budget now follows the entry (`RoomForEntries`).
Before a heavy step, callers are cut to the heap less 24 MiB and three times the entry, which leaves 8 MB beside an entry of 10. The step waits up to a second for them to drain, and the cut ends a second after the last such step.
A large read then waits up to 2 s, and gets `Unavailable`. Stats, short lists and writes' outcomes go on. A heap of 104 MiB is never cut.

We expected that to be enough. Each row adds to the one above, and each failure's heap dump was walked from its roots. The runs were on three busy cores.

| Change | Native flood lived | Flood of three ports lived | What the dump showed |
|---|---|---|---|
| None | 1 of 1, at 59 MB after full collections | 0 of 1 | |
| The cut | 0 of 1 | | Callers held only 4 MB. A pin still had the previous entry's buffer of 8 MB, whose copy had only begun |
| A heavy step first finishes the copies for pins | 1 of 1 | 0 of 1 | Two entries, just after a checkpoint, and 10 MB of the test's own jars |
| The release's jars | 3 of 3 | 2 of 3 | Only 43 MB were live. The old generation of 43 MB was full, and eden had no 10 MB in one piece |
| `-Xmn8m` | 3 of 3 | 6 of 6 | |

**We took that for a fix, and it was not one.** The two floods were changed so that they had to pass, with the release's jars and that flag. In four repeats on a busy machine, the flood of three ports ran the listener out of heap once.
So `FloodsTest` is back as it was: both floods are expected to fail, under their first, harder conditions.
Whether the cut is needed once the later changes are made was not tried.

## A listener that died in a flood of bucket updates

In one full run on crowded cores, `FloodsTest`'s listener ran out of heap while it applied updates of buckets' settings, after the floods of pinned reads. No dump was kept.
We first blamed [each thread's read-ahead](threads-keep-their-own-read-ahead.md), since three runs passed once that was fixed. But the heap still stood at 54 to 58 of 61 MB in that flood, for [the write buffers](write-buffers-fill-the-smallest-heap.md).

## What remains

- `load` holds every bucket's settings at once.
- A listener of 64 MiB can still run out of heap. With the serial collector, `-Xmn8m` makes that rarer. G1, the default, was not tried at that size.
- The margin is a few megabytes. An event loop keeps up to 3.6 MB of scratch space from its last large pages, which nothing charges.
- A reader with a filter, or of the cold log, still makes a listener read a heavy entry from the disk.
- `TimeSearch`, and `LogStart` in the cold log, still read an entry of any size.
