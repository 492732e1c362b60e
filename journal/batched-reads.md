# Stats and lists in batches, from frame to reply

## The problem

In release 0.3.0 a listener's request loops took 8 to 9 µs and allocated 2,200 bytes for a read of the mix, with TLS. Each read was a parsed message, a call, a plan,
a fetch and two reply messages. Each was judged, parked, charged and checked by itself, though some fifty had come in one packet.

The roofline is an estimate, from 25 ns for a cache line when misses overlap, 8 µs for a loopback packet, and 50 reads in a packet:

| µs | Cache lines | Computing | Its share of a packet | Copying and encrypting | In all |
|---|---|---|---|---|---|
| A stat | 0.2 | 0.25 | 0.15 | 0.05 | 0.65 |
| A list of 20 | 0.6 | 0.3 | 0.15 | 0.45 | 1.5 |
| The mix | | | | | 0.8 |

## The design

- **A batch is the plain reads in one piece of a connection's input,** up to 64. They share a staleness bound, cluster, history, era and `require_complete`. The batch is one `Call`, so it
  passes the same handlers as any request, and gets the same last check. A prototype kept one batch for each check instead, across connections, and so had no place for budgets, rights or turns.
- **The decoder only says yes.** `PlainRead` takes a frame that is valid and has only the fields that it knows. Any other frame goes to protobuf's parser and to `Validation`. So the decoder
  words no error, and a field that is added to the schema cannot be ignored by it.
- **What is unusual leaves the batch.** A read that needs the disk goes on as a call of its own, with the batch's ticket and conditions. So does a session that is ahead of the node.
  If a batch is refused for a reason that may fit only one read, such as a forbidden bucket or another era, each read starts again alone. That costs the others a second check.
- **The store's batches span connections.** `LoopBatches` gathers all that a check has released, HTTP's single reads included.
- **A stat is answered in one place,** `PlainAnswers`. A voter's worker, and a stat that waits for the disk, run it on a batch of one. A list still has two walks. The store's cannot stop,
  and `ListRead` can, which a list needs for pins, full records and missing pages. Starting a list again after each missing page would take quadratic time.
- **A long list is built before its memory is paid for,** since a loop builds only one at a time. A batch stops at 128 KiB of replies, and its rest becomes another batch.

## Method

One voter and the listeners under test ran on a virtual machine that other work kept at a load of 20 to 85 on 32 cores. A listener had two cores and TLS. The store held 4 million keys and more, and took 2,000 to
3,000 writes a second. A C program replayed frames that had been recorded from `bench`, over 200 connections, with up to 64 reads in a packet. It checked only error codes; `bench` checked over a million answers
in other runs, and found none wrong. Builds took turns of 2 or 3 s. The figures are the request loops' CPU time for a read. The same build moved by a quarter within the hour, so compare only within a row.

"Before" is `d2d0a343`, which has the read path of release 0.3.0.

## What each change gains

| Change | Without | With | |
|---|---|---|---|
| Batches, on the old run format, with no overlap in the store (`0b1d765a`) | 8.9 (8.8 to 9.4) µs | 7.7 (7.2 to 7.8) | Kept. The old path did overlap its stats |
| That, and the store's groups and batch reader (`69942505`) | 8.4, 8.7 | 4.8 (4.6 to 5.0) | Kept. A read allocates 140 bytes |
| Replies gathered in an array, and copied to the socket's buffer once | 4.0% of the loops' samples | 2.1% | Kept |
| Each loop reuses 32 buffers of its own, and sends at once | 4.8 (4.6 to 5.0); at 400,000 a second 3.2, 3.3 | 5.0 (4.8 to 5.0); 3.3, 3.4 | Removed. The code is in "Try giving each loop the same few buffers" |
| A table for the characters of a bucket's name | 0.8% of the samples | 0.9% | Dropped |
| `-XX:FreqInlineSize=325`, the JVM's default | 5.2 (5.1 to 5.5), side by side. In turns, 2.3 and 2.3 CPU-seconds | 4.8 (4.6 to 5.0). In turns, 2.4 and 2.4 | Not taken. The two methods disagree, and the compiler took 18 to 19 s against 16 to 17 |
| `-XX:InlineSmallCode=2500`, the JVM's default | 5.2 (5.1 to 5.5) | 5.1 (4.9 to 5.4) | Not taken |

Everything together, with the store's changes of the same day:

| Workload, reads/s | Before, µs | After | Ratio | The floor that was set |
|---|---|---|---|---|
| The mix, 100,000 | 9.4 (9.3 to 9.9) | 6.0 (5.7 to 6.2) | 0.64 | **0.5, missed** |
| `engines`, 15,000 | 67 (67 to 73) | 24 (24 to 24) | 0.36 | 0.5 |
| `flat`, 100,000 | 7.2 (6.8 to 7.3) | 4.5 (4.5 to 4.7) | 0.63 | 0.8 |
| `long-keys`, 60,000 | 11.4 (11.3 to 12.0) | 7.2 (6.5 to 7.3) | 0.63 | 0.8 |
| The mix with one read in a packet, 30,000 | 28, 30 | 26, 26 | 0.89 | |
| The mix with 32 MiB of memory for a folder of 400 MB, 25,000 | 24 (23 to 25) | 28 (28 to 28) | **1.14** | |

The last row is a cost. A read that lacks a page is searched for in its batch, and again when it goes on alone.

At 400,000 reads a second the mix takes 3.0 to 4.0 µs. One profile there, at 3.0 µs:

| Stage | ns |
|---|---|
| The store | 1,760 |
| Sending: the kernel; TLS | 180; 140 |
| Receiving: the kernel; TLS | 60; 80 |
| Copying and decoding frames | 220 |
| Rights, budget, parking | 50 |
| Building lookups; records and pages; reply frames | 70; 80; 140, since halved |

## Latency

On an idle machine, 600,000 reads a second had a median of 4.3 ms with cores to spare. The loop added to that in two ways. Replies left only when every released read had been answered. And reads that
arrived meanwhile lay in their sockets, where they missed the next check. One listener switched between four settings each second, beside 10,000 writes a second, which may have ended during the faster run. The figures are the median latency of each second, in ms:

| | 200,000 reads/s | 400,000, in the seconds without a stall |
|---|---|---|
| Neither | 3.4 to 3.5 | 6.5 to 8.3 |
| A connection's replies leave once its last batch of the check is answered | 3.2 to 3.3 | 5.5 to 6.6 |
| A credential's turn lasts 0.3 ms, not about 4 | 3.1 to 3.3 | 4.5 to 7.9 |
| Both (`714b44ea`) | 3.1 to 3.3 | 4.3 to 5.3 |

Short turns cost about 4% more CPU at 400,000. They also made the rule for a lone credential unnecessary.

## The first burst

In release 0.3.0 a first burst caused 16 deoptimizations, nine of them in Netty's allocator. Now four fresh listeners each took 200,000 reads a second for 30 s, and then twice that for a second. Each had one
deoptimization, none in the allocator, and the compiler took 18 to 71 ms. Two of the four had the JVM's default `FreqInlineSize`. The first burst's p99 was 10 to 22 ms, and the second's 8 to 17.
These listeners were behind while they warmed up, which rehearses the code of a burst. Listeners that had only seen 100,000 a second still fell behind by half a second when first given 400,000.

## Wrong guesses

- We expected buffers of the loop's own to save cache misses and deoptimizations. They saved no time. A burst used all 32 up, the JVM then met a second class of buffer, and that caused 38 deoptimizations against 5.
- We first judged sending at once by CPU time, found nothing, and dropped it. Its gain is in latency.
- We expected the cost of a read to be the same at any rate. At 100,000 a second the loops wake some 3,000 times a second, and every stage is slower, probably because the caches are cold.

## Not built

- Leaving the sockets unwatched while reads wait for a check would halve the wake-ups. Reads would then miss checks, and it saves nothing on a loop that is too busy to sleep.
- A batch's first read is also parsed by protobuf, so that handlers have a `Request`. That is 1% of the mix, and 3% with one read in a packet.
- Continuation tokens still allocate, and are a third of what the loops allocate.

## Details that the manual leaves out

One `Call` can represent a batch of reads. Its request then shows only the first read, so a handler that decides by bucket or key must look at `Call.batch`.
