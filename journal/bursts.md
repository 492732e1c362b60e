# The doubled second

## Problem

At 600,000 reads/s the calm seconds held 10 ms, and [the whole run had a p99 of 45 to 133](the-number-in-0.4.0.md). The doubled second holds 6.5% of a run's reads, so at most 15% of its reads may be late, which here means over 10 ms.

## Method

The cluster was that of `pinned.sh`, with 10 or 20 million keys. A scratch build doubled the rate every 3 or 4 s, and changed a setting between bursts. It kept histograms for each 50 ms of a sender's lateness, a check's steps,
and a read's waits for its check and its turn. A script read each thread's `schedstat`, and the JVMs logged pauses and deoptimizations. Histograms had steps of 12 ms above 12, so "24" means 12 to 24.
Most settings got only one to three bursts, and a read costs a fifth more after a minute of writes, so small differences are leads. CPU is in percent of one core, for one listener.

## Where the time goes

| In a burst | Request loops | `core` | The rest |
|---|---|---|---|
| 400,000 reads/s a listener, at the start of this work | 113 to 123 | 32 to 39 | 10 to 15 |
| 600,000, after a first gain in the store | 153 to 155 | 31 to 34 | 3 to 10 |

A read cost the loops 2.9 µs at any rate, and later 2.6. A check costs `core` about 200 µs, mostly in sleeping, waking and sockets, and a write about 3.5. So the goal's 667,000 a listener needs about 2.1 µs a read, and no scheduling gives that.
Below that limit, what makes reads late is the queue after a stall. Listeners pause for 2 to 7 ms about once a second, and voters for 3 to 9. At 90% load a backlog takes nine times as long to drain as it took to build.

## The tick and the priorities

With 1,200,000 reads/s in the burst, ten I/O threads and five senders:

| Setting | The burst's p50 | Its p99 | Late, % | `core` ran, and waited |
|---|---|---|---|---|
| As before | 4.5, 5.3, 5.0 | 10, 60, 24 | 1, 17, 4 | 32 to 39; 23 to 32 |
| A tick of 2 ms from the start, alone | 5.3, 4.8 | 24, 11 | 6, 2 | 24; 11 to 14 |
| Loops nicer than `core`, alone | 4.3, 4.0 | 24, 9.3 | 3, 1 | 45; 13 |
| Both | 5.0, 5.0 | 11, 24 | 1, 2 | 23 to 25; 5 |
| **Nicer loops, and a tick of 1 ms** | 3.8 | 8.3 | 0 | 30; 4 |
| Nicer loops, 2 ms, and asking the voters | 4.3 | 9.3 | 0 | 28; 6 |
| Nicer loops, and 3 ms | 6.0 | 24 | 5 | 20; 5 |

`core` waited about as long as it ran although it has [a short slice](time-slices.md). Our explanation is that Linux lets a waking thread go first only while it has had no more than its share. A process cannot raise a priority, so the loops, and
everything behind them, are now six steps nicer; the table used seven. That is done only where the loops fill every core. The cost is that other programs in the same scheduling group weigh nearly four times as much against the loops.
`/proc/stat` now counts the loops as work that can wait, so `UrgentLoad` adds them back.

The old tick started after a second above 65%, which is after the burst. One of 1 ms left the calm median at 3.5 ms, as without a tick, and took `core` from 36 to 23. In a later run it added about 0.25 ms. It starts at 35%, from which a
doubling still fits. We expected the 2 ms tick to be the cure, but it spends most of what a p99 of 10 ms allows, so it is kept for loads above 95%. Those thresholds are a judgement. A tick of 1.5 ms saved five points more, and gave no clear gain.

## Late reads step aside

**This was removed again, in `9f3dcef1`.** A read that had waited 3 ms for its turn let newer ones of its credential pass, for up to 100 ms, and while less than 32,768 stats' work is aside. Past those bounds the order is that of arrival, and connections are held up as before.
One listener on a busy machine took 160,000 reads/s in bursts, with a spin added to each read to fill its cores. Settings alternated.

| The loops' CPU | Late, %: in order | Stepping aside | The burst's p99: in order | Stepping aside |
|---|---|---|---|---|
| 118 | 7, 5 | 10, 3 | 24, 36 | 96, 24 |
| 135 | 13, 2 | 4, 2 | 24, 12 | 36, 24 |
| 150 | 17, 6 | 4, 3 | 24, 24 | 36, 36 |

**This is a trade.** Near the limit fewer reads are late, and those few are later. We took it because the target is a p99, and blocking callers see the same mean. It adds no capacity: well past the limit both orders made nearly every read late.

**A later comparison on the idle machine did not confirm the gain.** Three listeners took 900,000 reads/s, and the settings alternated:

| | Late, % of a burst | The burst's p99 | Hedges, % of its reads |
|---|---|---|---|
| In order | 29, 20, 11, 17 | 36, 36, 24, 36 | 1.7, 0.8, 0.5, 0.7 |
| Stepping aside | 18, 43, 2, 24 | 84, 60, 12, 60 | 2.2, 4.2, 0.5, 3.5 |

With other listeners to go to, the client hedges the reads that were set aside, which adds load just when there is none to spare. So we timed `30a9df6c` alternately with the same build without the change, with 10 million keys. Each run had 17 s at 600,000 reads/s and then 17 s at 800,000, with one burst in each.
The burst thus holds 11% of the reads, and the warm-ups were only 18 and 6 s. **The host was crowded.** Times are in ms.

| | The virtual CPUs waited, s of about 2,800 | Read p99 at 600,000 | At 800,000 | The burst's p99 at 600,000 | At 800,000 |
|---|---|---|---|---|---|
| Stepping aside | 224, 219, 407 | 200, failed, 173 | Failed, 186, 174 | 14, failed, 139 | Failed, 243, 157 |
| In order | 366, 202, 49 | 26, 41, 15 | 179, 249, 120 | 24, 56, 18 | 226, 319, 183 |

"Failed" means that 219,146 and 345,170 reads failed. Those whose error we saw were refused by the client, which had too many calls in flight. In the first case writes stalled for a second too, so the host or its disk may be to blame. No answer was wrong.
This noise proves no gain from the removal, and the best single burst stepped aside. But two comparisons have now shown no gain from the change, and the order of arrival is simpler. It went on to [hold 600,000 for ten minutes](ten-minutes-and-the-peer.md).
Stepping aside without hedges was not tried.

## The generator

| Fault | Evidence | Change |
|---|---|---|
| A sender took 2.5 µs a read in some runs, and 1.4 in others | A profile had 19% in an interpreted `Arrivals.after`, called from compiled code. We infer that the senders stayed in a loop whose code the JVM had discarded | The long-lived loop calls one method for each sleep. Senders then took 1.8 µs, with shorter sleeps |
| Three senders were 92% busy | [Earlier runs](the-number-in-0.4.0.md) | Half as many as I/O threads. At 2,000,000/s five are at most 75% busy |
| Sleeps of 1 ms | The median request left 0.75 ms late | A sleep covers 32 requests, within 0.2 to 1 ms. That is under 0.25 ms, and 0.5 to 0.75 off the calm median |
| Three or four pauses of 3 to 9 ms in each burst, and up to 56 ms behind a backlog | Its log; a read allocates about 2.6 KB | `pinned.sh` gives it a young generation of 9 GiB, so it pauses about once in 4 s |

These are gains of the measurement, and not of the product. No rule or check changed. One fault is left: the first timed second has a p99 of 16 to 35 ms, probably because the JVM recompiles the recording code. It counts against the cluster.

`BusiestNames` now starts a window at a quarter of the last one's stride, and not at every request. That was not timed alone.

## What failed

| Tried | Result |
|---|---|
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | Deoptimizations nearly ended, but the loops took 86 to 88 against 60 to 69, and 79 to 94% of a burst was late |
| Loops that are not pinned | 45, 63 and 78% late, against 6, 11 and 18 |
| Moving `core` between the cores every 4 ms | 3, 8 and 46%. We had guessed that one loop bore all of `core`, but they were even |
| The client avoids a connection that was slow | 37, 16 and 30% |
| Turns of 0.15 or 1 ms | No difference that one burst could show |
| No hedges, which add 2 to 4% to an overloaded burst; more reused batches | Not settled, since the host was crowded |

Deoptimization is not cured. The first long queue still discards the code around `holdInput` and `PlainReads.take`, and the compiler takes 10 to 20 points in that burst.

## Result

These are three runs of `82007f46`, alternately with `703025db`, on an idle machine.

    k='--keys 20000000 --writes 20000 --seconds 30'
    UP_OPTIONS='--log-retention 512MiB' testing/bench/pinned.sh D "$k --reads 600000 --warm-up 25" \
      "$k --reads 800000 --warm-up 12" "$k --reads 1000000 --warm-up 12"

| Times in ms | 600,000 reads/s | 800,000 | 1,000,000 | 0.3.0 at 400,000 |
|---|---|---|---|---|
| Read p50 | 2.7, 2.7, 2.7 | 2.7, 2.7, 2.8 | 2.7, 2.9, 2.9 | 3.2, 3.0, 3.9 |
| Stat p99 | 8.6, 7.8, 8.4 | 9.2, **20, 18** | **22, 124, 88** | **180, 52, 101** |
| Small list p99 | 8.6, 7.8, 8.4 | 9.2, **20, 18** | **22, 124, 88** | **180, 52, 100** |
| Read p99.9 | 14, 17, 13 | 24, 61, 38 | 45, 181, 143 | 247, 151, 186 |
| Slowest read | 32, 44, 28 | 50, 118, 72 | 75, 266, 201 | 352, 222, 283 |
| Write p99 | 13, 15, 16 | 14, 14, 15 | 14, 18, 16 | 15, 11, **25.5** |
| Ledgerview's lag p99 on SQLite, whose floor is 60 | **73, 73, 72** | **72, 73, 74** | **66, 83, 75** | **606, 84, 324** |
| Cores that each listener used | 0.83 to 0.95 | 0.97 to 1.14 | 1.17 to 1.40 | 1.16 to 1.59 |

The misses come from the doubled second. That build also has cheaper reads in the store, whose share of the gain was not separated.
600,000 held in all three, and 800,000 in one. 0.3.0 ran with its own generator and the same larger heap. The virtual CPUs waited at most 2.2 s for the host, except in 0.3.0's third run, where they waited 23.

**Worse runs.** Before the store's gains, and with a burst every 3 or 4 s, 600,000 had a p99 of 24 ms, and after the first gain 17. Three machines had crowded hosts, where the virtual CPUs waited 311, 934 and 1,148 s. On the first, 600,000 had a p99 of 65 ms.
On the others, 1.2 and 9.8 million requests failed, and the compiler never caught up. On the last, a lone listener at 370,000 reads/s was overloaded before, during and after a surge. No answer was wrong in any of them.

**Surges.** On the busy machine, one listener with a spin in each read could answer about 150,000 a second. It got 75,000, and 450,000 for 30 s, through the Java client. That is three times its capacity, and not the target's four.
It answered 115,000 to 156,000 in the sampled seconds of two runs, and 76,000 to 157,000 in one run in the order of arrival. In all three, nothing failed from the first second after the surge, whose p99 was 223 to 264 ms. The next had 11 to 49, within that machine's noise.
On the idle machine, though, [a fifth of reads went on failing](bugs/reads-fail-after-a-long-surge.md) after a surge, so the target of 2 s is missed. That run answered 1.2 to 1.7 million reads a second, with 5 million keys and one listener.
If the listener gave them all, a read in a deep queue costs half as much, which is a lead toward the goal.

**Writes.** Their p99 was 13 to 16 ms at 600,000 reads/s. 0.3.0 had 11, 15 and 25 at 400,000. In one run at 600,000, calm seconds had a write p99 of 18 to 18.5 ms with Ledgerview running, 10.5 to 12 while it was paused, and 16 as it caught up.
So Ledgerview, which shares the voters' disk here, is the likely cause of the rise. That is not fixed. That run had a burst every 3 s, and a stat p99 of 11.4 ms.
