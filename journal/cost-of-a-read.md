# What a read costs a listener, and where the rest goes

## Problem

[The number](the-number-in-0.4.0.md) is limited by the listeners' processors. After [batches](batched-reads.md) and [grouped runs](grouped-runs.md), the request loops took 2.7 µs for a read of the mix at 400,000 a second. The hardware allows about 0.8,
and a million reads a second need about 2.1. The store was two thirds of that, and we had concluded that its cost was instructions. The profile said otherwise: much of it was waits for memory that did not overlap.

## Method

One voter and a listener pinned to two cores ran with TLS on an AMD EPYC virtual machine, which other work kept at a load of 50 to 90 on 32 cores. The store held 13 million keys and more, and took 20,000 writes a second.
A C program replayed the generator's reads in packets of 50 to 128, and checked only error codes. The figures are the request loops' CPU time for a read. "Before" is `6576b241`.

Two builds followed the same log from the same files, and took turns of 0.2 or 0.5 s. Most single changes were instead switched on and off inside one process, so that the compiler's luck was shared. A ratio is the median over the turns.
**Switches that could make no difference moved it by up to 2%,** so smaller gains are not proved. The same build moved by a fifth within minutes.

## The breakdown

Each column is one profile's shares, scaled to the time without a profiler. The second was taken before the last change below. The roofline is [the earlier estimate](batched-reads.md#the-problem).

| ns a read of the mix, at about 400,000 a second | Before | After | Roofline |
|---|---|---|---|
| Stats: hashing, and finding the runs | 60 | 60 | |
| Stats: the write buffer | 145 | 90 | |
| Stats: the runs' hash indexes | 245 | 125 | |
| Stats: heads of pages and rows, fetched | 95 | 95 | |
| Stats: rows, decoded; false matches | 140 | 125 | |
| The bucket of a miss | 95 | 40 | |
| Lists: starts in the write buffer | 265 | 95 | |
| Lists: starts in the runs | 235 | 185 | |
| Lists: merging and copying | 245 | 240 | |
| Lists: kept pages | 45 | 110 | |
| **The store** | **1,570** | **1,165** | 500 |
| Decoding, admission, and building lookups | 220 | 240 | 100, with the next row |
| Encoding and framing replies | 120 | 135 | |
| Sockets and TLS | 500 | 380 | 200 |
| Turns, parking, sleeping and the rest | 290 | 280 | |
| **In all** | **2,700** | **2,200** | 800 |

Nothing changed in sockets or TLS: the packets were of 50 reads before and of 100 after. So 120 ns of the difference is not a gain.
A line that is fetched among many still takes 12 to 19 ns here, and a stat from a run needs about 16. No step of a stat is now above 6% of the whole.

## Each change by itself

| Change | Its gain on the mix | |
|---|---|---|
| A search of a hash bucket read a word that began at its last field, and so reached into the next line, which nobody had fetched | 5%, by the profile | Kept |
| Frames of pages, and keys in the buffer, are loaded in loops without branches. Keys that the buffer settles fetch no hash line | 3%, by the profile | Kept |
| A false match tries the bucket's next entry before the ordered index | 1%, by the profile | Kept |
| Kept pages' hashes lie in an array of their own | 0.6%, by the profile | Kept |
| A list skips keys that were made and deleted within the buffer, without visiting them | 0.8%. On `engines`, stepping over deletes fell from 17% of the profile to 8 | Kept |
| The store takes 128 reads at once, not 64 | 3.4% | Kept |
| **Those six, and lists that go down the buffer's tree in step (`a9125dcf` and before)** | **13%** | |
| Going down the tree in step, by itself | None that the profile showed | Kept for the leaves' sake |
| A search starts at the leaf where it ended before (`LeafHints`) | 2.7% | Kept |
| The store takes about 256 reads at once | 2.6% | Kept |
| Buckets that were found are remembered until one is deleted (`KnownBuckets`) | 2.4% | Kept |
| A frame is copied once, a bucket's name is checked by words, and the buffer's table is probed once for most keys | Not timed apart; about 2% of the profile | Kept |
| A long walk fetches the next leaf with the keys of this one | Not timed apart | Kept |
| Every repeated list keeps its page, and a list that comes once displaces none | 3.1% and 0.1% in two runs. 26% of lists were served so | Kept |
| That, and a folder's page lasts until that folder is written in | 8.7% by the turns' ratios, and 3.3% by their medians. 32% of lists | Kept, **at a cost** |
| A stat that waits for the disk is not encoded and parsed again for each try | About 3% of a profile with 96 MiB of pool. Not timed after | Kept |
| Touching a parked batch's reads before they are used | 0.3% | Removed |
| Batches of 128 reads from a connection, not 64 | 1.4% worse | Removed |
| The JVM's default limits on inlining | 6 and 7% worse, 40 s after a start | Not taken |
| `-XX:ArrayOperationPartialInlineSize=64 -XX:AVX3Threshold=0` | 2 and 3% | Not taken: diagnostic flags, for one kind of processor |

The gains do not add up. Everything but the last two changes to kept pages measured 0.85 and 0.87 of the build before at 300,000 to 400,000 reads a second, 0.90 at 100,000, and 0.86 on `engines`, while the machine's load was 90.
The product of the rows is about 0.78. A crowded core may hide waits for memory behind its other thread, but we did not show that.

**The cost.** To note when a folder was written in, each write now hashes all of its key's folders. Buffering a write took 0.93 and 0.95 µs before that change, and 1.17 and 1.40 after. At 20,000 writes a second that is 0.7% of a core, which the reads win back from about
100,000 a second. We kept it because the doubled second decides the number. The folders' filter also takes 6% of the buffer's size, where it took 3. Without this change, the leaves' notes serve folders too.

## The store alone

`StoreSpeed.java`, with three million keys, 1.5 million writes, batches of 192 and ten writes between them. It is one run of the two builds side by side, whose rounds ranged by a third or more. Times are in µs.

| | The mix's keys | `flat` |
|---|---|---|
| Stat: hit; miss | 0.73 → 0.64; 0.82 → 0.45 | 0.67 → 0.45; 0.85 → 0.30 |
| Probe; a folder's files | 2.5 → 2.4; 3.9 → 2.4 | 6.3 → 3.6; 7.4 → 4.0 |
| A page of up to 1,000 | 32 → 37 | 56 → 47 |
| The mix; the reads of `engines` | 1.37 → 0.98; 9.1 → 7.0 | 1.39 → 0.86; 12.7 → 8.4 |

## Beside 0.3.0

`703025db` and `77cf2c97` each had a cluster of their own, with 0.4 to 4 million keys for each shape, and 5,000 writes a second. They took turns of a second, while the machine's load was 90 to 150.

| Workload, reads/s | 0.3.0, µs | Now | Ratio | Floor; goal |
|---|---|---|---|---|
| The mix, 100,000, three runs | 6.2, 5.6, 6.2 | 3.2, 2.7, 3.2 | **0.51, 0.49, 0.52** | 0.5, met in one run of three; 0.25 |
| `engines`, 15,000 | 66 | 26 | 0.39 | 0.5; 0.25 |
| `flat`, 100,000 | 5.5 | 3.5 | 0.64 | 0.8; 0.5 |
| `long-keys`, 60,000 | 9.3 | 5.7 | 0.61 | 0.8; 0.5 |

No goal is met. The last three ratios are no better than [the earlier ones](batched-reads.md#what-each-change-gains), which came from a Xeon and other data, so they show only that the floors hold.
An earlier run of the mix gave 0.48, but the program sent only 38,000 and 76,000 reads a second, and we did not find why. At 100,000 a second, sleeping and waking are 15% of the loops' time.

## Wrong guesses

- We expected lists to gain from searching the tree in step. A branch's words often tie, and each tie visits a key, which no step had fetched.
- Our first test of keeping short pages showed nothing, because the turn without the change was served from the pages that the other had kept.
- We doubled the kept pages' memory and quadrupled their slots, expecting more hits. They stayed at 26%, since a leaf is written to every two or three seconds.
- We took larger batches from a connection for a saving in admission. That is 2% of the time, and did not show.

## Checks

`BatchReadsTest` compares every answer with a model, from older views too. It failed for each of five faults that we put in: skipping a delete that is newer than the view, keeping a deleted bucket, believing a hint above or below its leaf, and ignoring a folder's note.
One profiled run of `engines`, in which the listener fell to half the offered rate, had 20 replies with an error among 100,000. We did not record their code, and take them for refusals under overload.

`bench` checked 3.3 million answers under `engines`, `herd` and `mass-delete`, and none was wrong. Lists behind a million deletes had a p99 of 5.5 and 6.0 ms in two runs, with no run of the build before beside them.
The other reads' p99 was 395 ms in the first, which had a warm-up of 2 s on a restarted listener, and 8.8 ms in the second, which had 20 s.

## Not built

- **A cache of stats' replies.** The hottest keys are overwritten, so they are in the buffer already. We estimate 3%.
- **One filter for both upper levels** would save two lines of a stat's sixteen, and needs another format.
- **Cursors** are as they were, and take up to 40% longer for a row than in 0.3.0.
- **A small pool.** With 96 MiB a read took 18 to 20 µs. The kernel's disk calls were 20% of that, sending 15%, and the first try in a batch 15%. A deferred list still finds its start twice.

## The client

A typed stat took 2.8 to 3.3 µs at 100 a millisecond, and its profile was as flat as [before](client-cost.md#the-roofline): a quarter was sleeping and waking, and no step of ours was above 5%. **It is unchanged.**
Reading a page allocated about 3 KB of scratch arrays, which a thread now reuses. A list of 20 allocates 12,850 bytes and not 15,800, and takes 6.1 to 6.4 µs against 6.2 to 7.0, which is within the noise.
