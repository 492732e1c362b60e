# A read waits for the disk in its batch

## Problem

With 8.6 bytes of memory a key, nearly half of all reads wait for the disk. In 0.5.0 each then cost about 25 µs more than one from memory, where `fio` pays 4.5 for the read itself.
The batch reader only said that it could not answer. The read then left its batch, was parsed again by protobuf, and got a call, a view and a fetch of its own.
It searched a second time to learn which page it lacked, and a third time once that had come. A list went through the cursors, which decode every row, and asked for its pages in growing steps.

## Options

| | Why, or why not |
|---|---|
| The whole batch waits | One reply packet, but answers from memory would wait for the slowest page. Not built |
| A waiting stat keeps its page's number, and still becomes a call of its own | A prototype took 0.87 to 0.95 of the loops' time. It does nothing for lists |
| **The reads that lack pages leave together, as a second batch** | Chosen. The others are answered at once, and no request is parsed again but the batch's first |
| A list keeps its entries, and goes on after the last | Not built. Someone must pay for what it holds, and a list that reads ahead seldom has an entry yet when it waits |
| io_uring | By `fio` it saves at most 0.5 µs a disk read. Not built |

## The design

The batch reader gives each deferred read a `PageWait`. `WaitingBatches` holds the view, loads the pages, and gives the batch back to the same reader.

- **A stat** that only the base can answer has found its one page. It takes its row from the bytes as they arrive, and is not looked up again.
- **A list** asks at once for all that it will probably need. The index tells where its range ends, and the run's rows for each page tell how far its entries reach. Above the base it asks for two pages at most, since its share of rows there is unknown.
  It then **starts again**, which costs one more search.
- After three waits a read goes on through the cursors, which keep their place. A list of many large subfolders does that.

Every read of a waiting batch is answered from the view in which it began, and the lag limit and the credential are checked after the wait.

## Result

All figures are of a **very busy machine** (a load of 100 to 170 on 32 cores), so there are none for tails or rates. The listener had 30 million keys of the mix, or 20 million of `engines`, 5.3 bytes of pool a key,
and 2,000 to 5,000 writes/s. Where variants took turns, they changed every second in one process. No answer was wrong.

| The request loops' µs a read: median of the seconds, and quartiles | Before | In batches |
|---|---|---|
| The mix, all keys, 25,000 reads/s, in turns; this change alone | 28.0 (27.3 to 30.9) | 21.4 (20.4 to 22.1) |
| `engines`, 6,000 reads/s offered, in turns and overloaded; with the [row cache and hints](rows-and-hints.md) | 101 (85 to 106) | 59 (53 to 72) |
| `engines`, 6,000 reads/s, one run of 0.5.0 and one of all changes, with the same seed | 105 | 58 |

The overloaded turns read more pages for `engines`: 1.09 a read against 0.89. The last pair of runs read 0.96 against 1.01. So reading ahead may waste up to a fifth, and we have not settled that.

## What is left

The mix was profiled before the hints were added.

| Share of the loops' time | The mix | `engines` |
|---|---|---|
| `io_submit` | 20% | 14% |
| Copying and checking a page, and taking its row | 12% | 7% |
| Stats' searches | 21% | 4% |
| Lists | 13% | 38% |
| Writing to sockets | 8% | 10% |

`io_submit` is nearly all work for each page, in ext4, the block layer and the pinning of buffers. Starting the device, which larger batches would share, is about a sixth of it for the mix. So fewer calls have little to give, and we did not delay reads to gather them.
`O_NOATIME` would save under 1%.

## Mistakes

- We first counted a waiting list as one read. One connection could then have put 256 long lists, or thousands of pages, in front of everybody's stats. The limits now count pages.
- An abandoned batch still gave its loop a task when its pages came, which a stopping loop refuses.

We found both by reading the code again, and `BatchedReadsTest` now has a case for each.
