# Twenty listeners in three zones, on the way to 0.6.0

## The questions

The client's budget, a listener's restart and a new leader's start have changed since [the last run](twenty-listeners-at-the-release.md), and only models and one machine have timed them.
One machine's packets are too cheap, and it has no room for 25 nodes and their generators at 400,000 reads/s:

1. How slow is the slowest read when the leader's zone is cut off? It was 3.8 s, and the floor is 0.6.
2. How slow are reads and writes when the leader is killed, paused or cut off?
3. With every listener killed, do any of 250,000 reads/s fail? How soon do half serve again, and how far does Ledgerview lag?
4. Does a rolling restart fail a call?
5. Do the listeners hold 35,000 clients that each read once a second? They collapsed at 21,000.
6. What happens with a store that is larger than the listeners' memory?

The smallest cluster that answers them is Tessellate's own, with 130 cores. The fifth question needs more generators, which are added for that step alone.

## Outcome

**The listeners hold 35,000 small clients, and a cut zone costs a read about a fifth of what it did. The floors for failures are missed,** on hosts that were much busier than last time.

| | Last time | Now | Floor |
|---|---|---|---|
| Clients that each read once a second, with no failure | 21,000 | 35,000, the most that we tried | 35,000: met |
| The leader's zone is cut off: slowest read | 3.8 s | 0.69 and 0.50 s. With a starved generator, 1.6 and 0.83 | 0.6 s: **missed** |
| The leader is killed or paused: slowest read; write | 0.45; 0.73 s | 0.57; 2.6 s. With that generator, 0.72; 2.8 | 0.45; 0.6 s: **missed** |
| All listeners are killed, at 250,000 reads/s: failed reads | 2.3 million at 400,000, and 0 at 150,000 | 38 | 0: **missed** |
| The same: time until half serve; Ledgerview's slowest | 11 s; a p99 of 2 to 4.8 s | 17 s; 3.3 s | 6 s; a p99 of 1 s: **missed** |
| A rolling restart: failed calls; the worst second's read p99 | 0; 2.2 times a calm one | 0; 3.6 | 0: met; 3: **missed** |

## What was run

The build was `bb6f3254f` with [the closing of unused links](a-thousand-listeners.md#links-that-were-never-closed). It had TLS, trained caches, 50 million keys and 20,000 writes/s.
Five voters had eight cores, twenty listeners two, and eight generators six or eight. The nodes named three zones, and the clients none. The small clients ran on 14 more machines of eight cores. It took 66 core-hours.

**The hosts kept 9 to 40% of the voters' time.** The bare program's p99 was 22 to 40 ms, against 14 to 17 last time. One generator's machine was starved: its bare p50 was 14 to 42 ms, where the others had about 5.
Figures leave that generator out unless they say otherwise. Each is from one run, and we did not run 0.5.0 beside it, so **we cannot say whether the slower failovers are the build's or the hosts'.** On an idle machine, [0.5.0 was later no quicker](failover-waits.md#it-is-no-regression).

None of 232 million answers was wrong, and Ledgerview's totals were exact after each of the five runs. `ledgerview verify` compared 53.5 million objects at the end, and no row differed.

At 400,000 reads/s, the median calm second had a read p50 of 10.1 ms and a p99 of 26.7. The bare p50 was about 5.0, so the ratio of 2.0 misses its floor of 1.75.

## The leader and its zone

No request failed. Times are in ms.

| Fault, at 400,000 reads/s | Slowest read | Slowest write | Kept from the successor by its host |
|---|---|---|---|
| Killed | 168 | 573 | |
| Paused | 573 | 1,106 | 26 to 31% |
| Killed, in a doubled second | 239 | 1,106 | 12 to 18% |
| Paused, in a doubled second | 549 | 2,589 | 36 to 45% |
| Its zone is cut off for 12 s | 688 | 901 | |
| The next leader's zone | 496 | 1,040 | |
| A zone without the leader | 362 | 156 | |

A new leader answered at most 9,400 writes in its first second, and 30,000 to 50,000 in the next. In that first second its optimizing compiler took 0.9 to 1.5 cores, and reading the journal of totals 0.2 to 0.7.
Each of the four was leading for the first time. So the trained cache and the made-up writes still leave much of its code cold.
This build also let a new leader decide writes while it read that journal. On one machine that proved to lengthen the slowest write in five pairs of five, and `e03437369` took it back.

## Every listener is killed

They started again after 10 s, and were ready after a further 11 to 34 s. The followers answered 260,000 to 290,000 reads a second from the third second on, at 85 to 90% busy. Writes kept their limit, with a slowest of 181 ms.
But the reads' tail grew for as long as the outage lasted, to a p99 of 6.7 s, while the median stayed near 35 ms. The 38 that failed were due after the doubled second, and presumably ran out of their 10 s. The followers had no room for that second.

A listener now serves only once it is close to current, which explains some of the 17 s. The restarts were all at 100% busy.

## A rolling restart

All 25 nodes restarted in about 225 s, at 250,000 reads/s. No call failed. The slowest read took 344 ms and the slowest write 481, with the starved generator.
The worst second's read p99 was 85 ms, or 3.6 times a calm one, which misses the floor of three.

## Many clients

`Crowd.java` started 35,000 clients over 50 s, and all then read for 28 s more. **None of 1,870,468 stats failed.** Once all had arrived, the p50 was 12 ms, the p99 190 and the slowest 855.
The listeners' machines were 65% busy, with 3,560 connections each, or two for a client. Last time clients opened 3.6 each and filled the machines. The write p99 was 49 ms.

Each voter's thread for handshakes was full while 700 clients arrived a second, so that is near the most that five voters admit. **It stayed at a third of a core after all had arrived,** with only about 55 connections open.
A later run on one machine points to [their questions about revocations](review-of-the-core-of-0.6.0.md#what-a-crowd-asks-of-the-voters), which are no handshakes.

## A store larger than memory

The listeners were restarted with `-Xmx512m --memory 280MiB`, which is a pool of about a tenth of the store. Routing by key range came on by itself.
At 400,000 reads/s, no request failed, and only 3.6% of reads waited for the disk. But the median second's p50 was 41 ms and its p99 127, with the listeners' machines 90% busy, and their compilers still at work. The bare p99 was 45.
Routed reads share few packets, and packets are dear on these machines. The cut of a zone that we had planned for this run came after its end, by our mistake.

## What to fix next

1. A first-time leader's first second.
2. The followers' tail in an outage: a median of 35 ms beside a p99 of seconds means that some reads wait far more than their turn.
3. The questions about revocations that small clients keep asking of every seed.
