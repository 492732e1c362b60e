# The leader's packets, and which rules earn their place

**Problem.** At 1,000,000 reads/s on separate machines the read p99 was 74 ms, where 0.1.0 had once shown 8. Writes were worse at 300 nodes than with
twenty listeners. [Six clusters had run at once](fifty-million-on-machines.md#a-mistake-in-the-method), so we could not tell the code from the hosts.

**Method.** One cluster at a time: five four-core voters, twenty listeners, eight eight-core generators, TLS and 50 million keys. A scratch build changed one
setting every three or four seconds, by the clock. Each row is the median second, leaving out the first after a switch and the doubled ones, with
the quartiles of the p99 in brackets. Only rows of one table can be compared. Times are in ms.

## Had we regressed?

No, as far as reads go. `85b6248` ran on the same machines three minutes before the present code, with 10 million keys instead of 50.

| 1,000,000 reads/s | Read p50, p99 | Write p50, p99 |
|---|---|---|
| `85b6248`, 45 s | 13.8, 29.7 | 14.8, 30.5 |
| The present code, 15 seconds of a switching run | 14.2, 27.7 | 13.9, 36.4 |
| The same with gathered writes, in the next run | 13.6, 24.3 | 15.1, 26.2 |

The bare program's p99 was 14 to 19 ms on idle machines, with one cluster alone. So our own crowding was not all of it.

## A packet costs the leader more than a write

The leader's tunnel took 1.4 cores, against 1.4 for the node. Each generator woke every millisecond and sent the two or three writes that were due, so by our
count eight of them sent over half of the leader's packets. The leader decides only every 2 ms anyway.

| A write waits for others | Write p50, p99 | Read p99 | The leader's machine, % in urgent work |
|---|---|---|---|
| Not at all | 14.6, 33.4 (30 to 35) | 26.5 | 57 |
| **For a quarter of the recent write latency** (`f623cc52`) | 15.1, 26.2 (23 to 29) | 24.3 | 52 |
| For half of it | 16.1, 26.6 (26 to 42) | 24.1 | 51 |
| A quarter, and the leader gathers for 4 ms instead of 2 | 17.7, 29.6 (27 to 34) | 24.8 | 46 |
| A quarter, and its readers at ordinary priority | 13.6, 24.9 (22 to 29) | 23.8 | Not comparable |

A fixed 2 ms had [gained nothing](separate-machines.md#a-third-round-on-checks) with four generators. A share of the latency costs nothing on a quick network, where it
is under the timer's 1 ms and so skipped, and it thins the packets just when the leader slows. The last row is within the noise, and was left.

### Writes with hundreds of listeners

The earlier "five times" compared twelve generators and 295 listeners with three generators and twenty listeners, on other machines. This time 180 one-core
listeners joined twenty within one run, with eight generators, 2 million keys and 100,000 reads/s throughout.

| Write p50, p99 | 20 listeners | 200 listeners | Ratio of the p99s |
|---|---|---|---|
| Writes not gathered | 10.5, 23.4 | 12.1, 29.3 | 1.25 |
| Gathered | 11.4, 17.5 | 12.1, 22.3 | 1.27 |

The leader's bytes did not change. So listeners cost writes about a quarter, and we take the rest to have been the generators' packets and the hosts. That quarter
arises at the followers, which then send three times the leader's bytes from the thread that also acknowledges entries. Their places were full, so it should not
grow further. While the 180 filled, writes were unharmed, but reads had a p99 of 223 ms: clients try a listener as soon as it serves, while its code is still cold.

## Each rule, switched off

Four-core listeners, at 1,000,000 reads/s and 20,000 writes/s, before writes were gathered. The leader called itself busy throughout, so the four rules that
govern direct asking were tried with that ignored.

| | Read p50, p99 | Write p50, p99 |
|---|---|---|
| Every rule on | 14.2, 27.7 (25 to 38) | 13.9, 36 (31 to 54) |
| Followers always gather | 14.5, 27.9 (25 to 30) | 14.5, 32 (30 to 47) |
| A busy leader is ignored, so listeners ask the voters | 13.2, 34.8 (29 to 55) | 20.0, 54 (47 to 117) |
| That, and no share of the leader | 14.9, 45.1 (31 to 55) | 24.9, 79 (47 to 89) |
| That, and no saving up of the share | 13.4, 46.0 (30 to 52) | 20.8, 54 (42 to 103) |
| That, and always all five voters | 13.7, 37.5 (33 to 51) | 23.1, 80 (50 to 97) |
| That, and a gap that ignores the round trip | 13.2, 44.6 (36 to 58) | 23.6, 75 (56 to 110) |
| No asking the voters when the parent is late | 14.0, 28.3 (25 to 32) | 13.6, 41 (28 to 53) |
| No pinning | 14.9, 28.6 (26 to 33) | 14.3, 45 (27 to 63) |
| No lowered priorities | 15.9, 30.5 (25 to 38) | 15.1, 42 (30 to 94) |
| No short time slices | 13.6, 26.7 (24 to 31) | 12.5, 38 (28 to 51) |

| 400,000 reads/s and 2,000 writes/s | Read p50, p99 | Write p50, p99 |
|---|---|---|
| Followers gather | 12.0, 26.4 (23 to 30) | 7.5, 13.7 |
| Listeners ask the voters | 9.3, 21.8 (20 to 27) | 10.4, 19.8 |
| That, and no saving up | 9.0, 19.9 (19 to 23) | 9.0, 17.9 |

| 2,200,000 reads/s | Read p50, p99 |
|---|---|
| Every rule on | 18.3, 42.8 (39 to 48) |
| No pinning | 19.0, 41.7 (40 to 49) |
| No short time slices | 18.7, 41.7 (39 to 44) |

| Rule | Verdict |
|---|---|
| Listeners ask the voters, unless the leader is busy | Kept. Asking gains reads 3 to 5 ms under light writes, and yielding gains writes 18 ms under heavy ones |
| A share of the leader; a bare quorum; a gap that follows the round trip | Kept. Each gains writes 20 to 25 ms at the median second's p99 while listeners ask a full leader. The quartiles overlap |
| Saving up the share | **Deleted** (`9c56892f`). It had gained 2 ms once, and nothing in three runs since |
| The late parent | Kept. It does nothing until a fault. Without it, listeners under two cut-off followers answer after 1.1 to 1.3 s in the simulator, against under 0.25 |
| The pace that follows the load, and the paced feed | Kept, on [earlier evidence](fifty-million-on-machines.md#does-each-rule-earn-its-place). This run of one-core listeners was overloaded, so each setting inherited the last one's backlog: the read p50 and p99 were 47 and 183 with both, 51 and 169 at a fixed 5 ms, and 89 and 823 with the feed unpaced |
| Lowered priorities | Kept, for one-core listeners: without them the median read took 357 ms, against 47, in that same run |
| Pinning and short slices | Nothing measurable on four-core machines. Both were earned on [two-core listeners](one-machine-speed.md) that [share a quick network](time-slices.md), which these runs cannot judge |

A first try of the second table switched nothing, because the leader stayed "busy": 2,000 writes/s still make 450 entries a second, and kept its machine at 48%,
just above the 45% at which it calms down.

## Hedging under packet loss

With 1% of all packets lost, about 4% of reads lose one on a quiet connection, and then the p99 is that of the hedge.

| A read is hedged after | Read p99, no loss | With 1% lost |
|---|---|---|
| Three times the mean, for up to 2% of reads | 27.6 (26 to 32) | 45.8 (43 to 51) |
| The same, for up to 6% | 25.3 (22 to 28) | 48.7 (41 to 54) |
| The mean and 4.5 deviations, for up to 6% | 28.9 (26 to 30) | 33.3 (32 to 36) |
| The mean and 3 deviations | 26.3 (25 to 29) | 39.7 (29 to 50) |

We had expected the budget to be the limit, and it was the delay. **Chosen (`b651c98d`):** four deviations and 5%, and never later than before. At 2.5 deviations, in the large table's
run, hedges doubled the listeners' reply packets and raised the p99 from 27.7 to 32.5, so earlier is not better.

## A new leader's first seconds

After a transfer the election took 40 ms, and writes then took 500 to 900 ms for up to four seconds. Timers showed that reads of rows and commits stayed
under 25 ms on average. The writes were waiting for the deciding thread, which got through barely more than 20,000 a second, on a machine with 5% of its time idle.

A profile on one machine showed that thread preempted again and again by the readers that it had just woken. So `8bc197e0` woke fewer when waking was dear.
We then restarted each voter in turn, with the ahead-of-time cache, and made it lead a minute later, at 400,000 reads/s and 20,000 writes/s.

| Twenty first transfers | The slowest write of each | Median | Mean of each second's write p99 over 10 s, median |
|---|---|---|---|
| **Made-up writes** | 229, 317, 383, 399, 578, 934, 975 | 399 | 68 |
| The same, waking fewer readers | 336, 354, 358, 446, 578, 590, 811 | 446 | 68 |
| No made-up writes | 803, 807, 897, 1,004, 1,171, 1,606 | 950 | 190 |

Waking fewer gained nothing, and `361a64a6` removed it. The made-up writes still more than halve the wait, cache or no cache, so they stay. That points at cold code.
They reach only the pipeline, and not the request loop, the inbox or the readers, so extending them to those is the next thing to try.

## One-core listeners

Each has about half a core: the tunnel takes a fifth, and the host 10 to 20%. At 12,000 reads/s and 20,000 writes/s, in percent of the core:

| Requests | Merging | Applying | Checks and the feed | The compiler, for three minutes | Rereading certificates |
|---|---|---|---|---|---|
| 12 to 30 | 11 to 22 | 5 to 7 | 5 | 8 to 20 | 1, in one burst a second |

Merging writes 20 to 25 MB/s, and costs as much as the reads. Once reads fill the core the merge thread starves, the applying thread takes over its work, and checks are
confirmed up to a second late. The p99 then stays over a second for ten seconds after each doubled one. That is what limits these listeners, and no rule about checks can mend it.

- The certificates were read a byte at a time. `0ae0a4c7` buffers them.
- A pool of 2,650 MiB instead of 2,100, enough for the whole store, did not reduce the reads from disk, since refilling starved too. It also left the machines
  without a page cache, and several stopped answering. The default stays.
- Collecting finished disk reads only every 1 or 2.5 ms, to send fewer packets, ran in that same broken run, and so has no result.

The last run at 250,000 reads/s never began, because its start time had passed, twice. So the listeners' first reads came at 400,000 a second, with cold code, and they answered 170,000.

## What limits it now

| Missed | Why, as far as we know | To try |
|---|---|---|
| A read p99 of 17 ms at 1,000,000 | The leader is always busy on these machines, so a read takes three round trips. The bare program's two already take 9.5 | Fewer entries a second, which took the leader from 52% to 46%, so that listeners may ask it directly |
| Transfers, and recovery under a first-time leader | Cold code outside the pipeline | Made-up writes through the whole write path |
| A far site | Not separated from its change of leader | A run in which the leader is already near |
| One-core listeners, and their recovery from a surge | Reads starve the merges, and the debt outlasts the surge | Refusing reads while merges are behind; cheaper merges |
| 1,000 nodes | Not run. One-core listeners need minutes to warm, and wait over a second under a cut-off follower | Trained caches, a long ramp, and clients that ease a new listener in |
