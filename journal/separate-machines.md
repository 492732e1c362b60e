# What separate machines changed

**Problem.** On one machine, and in the model, twenty listeners answered within 10 ms. The first run on 31 virtual
machines, with 50 million keys and TLS, gave a p50 of 10 ms and a p99 of 44 ms at 400,000 reads/s.

These machines reach each other through tunnels that run on their own cores, so a packet costs of the order of 100 µs
of CPU (estimated from CPU shares and message rates), where the model assumed 10. Their speed also drifted by a factor of two within an hour, and the idle round trip
had a p99 of 3 to 7 ms. Runs made at different times therefore say little. To compare settings, a scratch build switched
them every ten seconds during one run, and we took the median of each setting's seconds. That build was not committed.

## Wrong guesses

- **Congestion control.** The nodes use BBR, which paces small flows. Its pacing rates were 1 to 5 Gbit/s, so it was
  not the cause.
- **ZGC.** G1 paused for 3 to 16 ms every few seconds. Two runs under ZGC gave a p99 of 51 and 35 ms, against 44 under
  G1 with the same caches and 19 under G1 with the rows in memory. Nothing was gained.
- **Smaller batches are faster.** Fewer, fuller packets lowered the latency of writes, and changed that of reads by
  about a millisecond either way.

## Pacing, and who gathers the quorum

400,000 reads/s and 20,000 writes/s, with the rows in memory; nine seconds of each. The time to commit is the leader's
own, from an earlier run of the same five settings.

| Checks | Entries in flight | A client stays on a connection | Read p50, p99 | Write p50, p99 | Commit p50 |
|---|---|---|---|---|---|
| Each listener asks five voters, 3 a round trip | 4 | for one flush | 6.8, 14.8 | 10.6, 16.2 | 4.9 |
| The same | 2 | 2 ms | 6.1, 14.3 | 8.4, 14.2 | 4.5 |
| Each asks three voters, 2 a round trip | 2 | 2 ms | 6.5, 13.9 | 7.8, 12.5 | 3.1 |
| Each asks three voters, 3 a round trip | 2 | 2 ms | 5.9, 15.8 | 7.7, 13.0 | 3.4 |
| Its follower gathers | 2 | 2 ms | 7.8, 15.9 | 5.7, 11.0 | 2.5 |

We first kept direct asking, at two checks a round trip (83d8d53), since only it can fit within 10 ms. Under faults the
voters' machines then sat at 93 to 99% of their CPU allowance, mostly on packets, and a new leader needed seconds to
work off its backlog. An hour later, with the machines slower, we compared again (27 seconds of each):

| | Read p50, p99 | Write p50, p99 |
|---|---|---|
| Each listener asks five voters | 15.9, 42.8 | 29.3, 62.5 |
| Its follower gathers | 16.8, 38.1 | 20.1, 42.2 |

**Chosen then (02736b7):** a follower with more than three children gathers for them; with fewer, they ask directly. Reads
lose about a millisecond at the median and nothing at the p99, writes gain a third, and the leader's work stops
depending on the listeners at all. The cost falls on a network with cheap packets, where the model puts direct asking
at 6.8 ms and this at 10.5. A later round,
below, gets both.

The simulator caught the first version: the children of a follower that had lost its leader took up to 1.2 s to
answer again, against 0.5 s before, because they no longer heard of commits from anyone else. They now ask the voters
too once their parent is 40 ms late.

## Collector pauses

With a fixed young generation, listeners paused for 14 to 48 ms every 1.5 s. A first touch of memory is slow on these
machines, and each collection promoted about 5 MB into untouched pages. With `-XX:+AlwaysPreTouch
-XX:ParallelGCThreads=2` the pauses were 4 to 10 ms; we did not separate the two flags. The first is now the default
(cd662e3), and with less garbage as well, the pauses are 2 to 3 ms.

## One-core listeners

Twenty of them, at 5,000 reads/s each, had a p50 of 295 ms and a p99 of 2.2 s, and one refused reads throughout. They
were fully busy even at 2,000 reads/s each: 35% went on the tunnels, 20% was stolen, and the node had half a core to
take some 900 feed packets and 450 apply steps a second. Two things were wrong.

- The feed and the checks ran at the pace of a large machine. A one-core listener now checks at most every 10 ms, and
  gets its entries with the answer (96efa7b).
- The client made it worse. When every node was slow, every node looked stalled, and leaving a stalled node was free,
  so reads were sent twice (4844b8f).

After both, 90 such listeners served 200,000 reads/s with a p50 of 29 ms, and 252 served 400,000 with a p99 of 96 ms.

## The machines' own floor

To learn what was left to gain, we timed a C program that does nothing but a read's two round trips: plain TCP, 1 KiB
messages, and a relay on each of 14 listeners' machines that holds a request until an echo, started afterwards and at most
every 2.5 ms, has come back from the leader's machine. The range is over four generators.

| | p50 | p99 |
|---|---|---|
| One round trip, idle machines, 12,000 a second | 1.6-2.1 | 3.4-4.3 |
| Two round trips, the same | 4.2-4.7 | 7.5-8.1 |
| Two round trips, 800 a second, beside the benchmark | 3.8-4.3 | 7.8-8.2 |
| The benchmark's reads in that run | 7.0 | 17 (11.4 in its best second) |

So the floor of 10 ms leaves 2 ms for everything that we do. We found no one place where the 3 ms at the median go.
Timers in a scratch build gave 2.0 to 3.1 ms for a check, where the bare round trip took 1.3 to 1.8, and up to 0.4 ms more
until its entry was applied. The generator holds requests for 0.5 ms on average. The rest is TLS and hand-overs between threads.
The leader's machine was 65 to 80% busy, and its tunnels took more of that than the node.

## A second round on checks

With a share of the leader and a bare quorum ([read-checks.md](read-checks.md#when-packets-are-dear)), we switched
settings every ten seconds again. Each row is the median of 18 seconds, and only rows of one run can be compared.

| Run | Setting | Read p50, p99 | Write p50, p99 |
|---|---|---|---|
| 14 listeners, 400,000 reads/s | Direct, 8,000 probes/s, a bare quorum | 6.7, 15.3 | 10.2, 18.5 |
| | The same, asking all five | 6.8, 18.3 | 9.3, 14.2 |
| | 16,000 probes/s | 6.1, 16.4 | 9.6, 15.2 |
| | 8,000, and the client hedges at 1.5 times the mean instead of 3, up to one read in ten | 6.5, 13.8 | 9.4, 14.5 |
| | The follower gathers, asking all five | 9.6, 27.7 | 9.3, 14.1 |
| The same, with 280 connections in all instead of 1,120 | Direct, 8,000 | 6.9, 15.1 | 10.8, 20.7 |
| | 16,000 | 7.1, 15.7 | 12.0, 21.2 |
| | 16,000, and a client stays on a connection for 8 ms instead of 2 | 6.9, 15.9 | 10.9, 17.5 |
| | 16,000, and the early hedge | 6.9, 14.8 | 11.7, 19.2 |
| | 16,000, and listeners get no separate news of commits | 6.9, 15.9 | 11.8, 19.6 |
| 19 listeners, five sixths of the load | Direct, 8,000 | 8.4, 15.9 | 13.5, 23.9 |
| | 12,000 | 7.9, 15.6 | 13.1, 23.2 |
| | Direct, one check a round trip, 6,000 | 8.6, 15.7 | 11.7, 19.8 |
| | The follower gathers, from a bare quorum | 8.7, 14.8 | 9.7, 15.9 |

Nothing came near 10 ms. A hedge cannot: it starts late, and then needs both round trips again. We left it alone, since it
gained about a millisecond for up to a tenth more reads.

With all the listeners there, direct asking gained reads nothing and cost writes half as much again at the p99, because
the leader's machine was already full. In the model, where it is not, only direct asking meets the floor. **Chosen
(a765735):** the leader says whether its machine is more than 55% busy, and then followers gather. We had meant to
switch on queueing, but a follower's checks took 2.0 to 2.3 ms at the median, too close to the bare round trip to be a signal.

## A leader's first time

A voter that had never led took up to 1.5 s to work off a transfer, with the write path still in the interpreter. A
busy follower now decides 60,000 made-up writes once, and discards them (bce0e76). On four cores of one busy machine, at 15,000
writes/s, the slowest write after the first transfer was 2.1 s without that and 0.13 s with it; in another pair of runs, noise hid any
difference. On separate machines, two first transfers then cost 276 ms each.

The evidence is thin: an earlier rehearsal, run as the voter started (c7bb58e), was removed because its gain was lost in
the noise (b4c102f), and separate machines never ran the same code with and without this one.

Nor is it the whole cure. A first-time leader after a cut took 2.0 s, and in a second run 3.1 s, and stayed slow until it was killed 17 s later. Both
times it was the machine that needed half as much CPU again as the others for a follower's work; another leader took 0.8 s. Two first transfers after a power
cut took 0.7 and 0.9 s. In those two the machine was 80 to 95% busy, the optimising compiler still took up to 0.85 cores, and the
rows that writes are decided on came from the disk, at 10 to 16 MB/s: a follower never reads them. The slowest write of 2.3 s
once seen when a voter was emptied did not recur (156 ms), and we never traced it.

### The disk, not the machine

We blamed the slow machine, and planned to rank successors by their load. The page cache showed otherwise: these machines
reclaim pages that go unread, and held 1.4 to 3.4 GB of a 4 GB folder with 10 GB free. A new leader read its rows from the disk, on
four threads, each taking up to 128 writes in turn. That is also how every leader of two billion keys will read them.

So we dropped the followers' page caches, paused the leader at 400,000 reads/s and 20,000 writes/s, and did that five times a run.
The voters had started 30 s before.

| Reading rows | Slowest write in each failover (ms) | Seconds after it with a write over 150 ms |
|---|---|---|
| 4 threads, a round each | 647, 987, 1,032, 1,090, 664 | 0, 3, 2, 4, 0 |
| **32 threads, 16 writes each** (355b648) | 750, 782, 836, 721, 578 | 0, 1, 0, 0, 0 |
| The same, with one optimising compiler thread instead of two | 618, 537, 623, 1,376, 963 | 0, 0, 0, 8, 0 |

The compiler takes a whole core from a first-time leader. With one thread, three failovers were quicker. In the fourth the host kept
28% of the machine's time from it, so we could not tell, and left the JVM's default. Ranking successors was not built.
The leader also used to get a whole backlog of reads ([client.md](client.md#a-backlog-buried-the-leader)), which may have been
part of the 3 s.

## A third round on checks

The machines were quicker at first, with a round trip of 1.5 ms, and half as slow again twenty minutes later. Settings
changed every five seconds; each row is the median of 12 or 16 seconds.

| Run | Setting | Read p50, p99 | Write p50, p99 |
|---|---|---|---|
| First | The follower gathers | 6.3, 11.7 | 7.4, 10.8 |
| | Direct, 8,000 probes/s | 5.7, 11.8 | 7.7, 14.9 |
| | 16,000, asking all five | 5.0, 10.0 | 8.3, 11.8 |
| | The same, with entries 4 ms apart instead of 2, and three checks a round trip | 5.0, 10.4 | 12.2, 18.2 |
| Second | Direct, asking all five, 1.5 ms between a listener's checks | 5.9, 15.9 | 9.4, 17.3 |
| | The same on average, but four may be saved up | 5.9, 13.7 | 10.1, 17.0 |
| Third | The follower gathers, as was the default under this load | 7.4, 15.3 | 7.8, 11.6 |
| | The same, and clients [prefer quick listeners](client.md#choosing-a-listener) | 6.7, 12.7 | 7.9, 11.4 |
| | **Direct, 8,000 a second, saved up; quick listeners** | 5.6, 10.6 | 8.2, 13.0 |
| | The same, and clients gather writes for 2 ms | 5.6, 10.4 | 8.7, 13.0 |
| Fourth, slow machines | The follower gathers | 9.2, 17.2 | 9.3, 15.2 |
| | Direct | 7.5, 14.9 | 10.2, 17.0 |
| | Direct, and the generator holds requests for 0.25 ms instead of 1 | 7.5, 15.6 | 11.0, 18.5 |

More probes do not keep helping: at about 13,000 a second a check took 2.3 ms instead of 1.5. Direct asking ran well with the leader's
machine 55 to 70% busy, so we had the leader call itself busy only above 75% (a7118e1).

**That was a mistake, and medians had hidden it.** Over ten minutes the median second improved, but the read p99 was 23 ms and the write p99 44.
The leader compacts on two threads for about 35 s in every 200, which took its machine to 80% with a tenth stolen. Switching every five seconds
for 220 s, and looking at the worse seconds:

| | Read p99 of a second: median, mean, 90th percentile | Write p99, the same |
|---|---|---|
| The follower gathers | 16.5, 17.9, 23 | 18, 20, 29 |
| Direct | 16.8, 20.0, 32 | 22, 27, 45 |

**Chosen (cae81a4):** busy above 60% and calm below 45%, leaving out work at a lowered priority. The next ten minutes gave 19 and 28 ms. That write p99 was
15 ms on other machines at `b3541d8`, so we suspected the 32 reader threads; switched against the old four within one run, both gave a mean of 14.5 ms.

We also thought about leaving the leader out of a check, by asking any majority for its last entry. A read would then wait for an
uncommitted entry to commit, which costs more than the leader's queue. Clients that ask the voters themselves would save a round
trip, but the voters' work would grow with the clients. Neither was built.

## The capped link

With the leader's link capped at 160 Mbit/s, write p99 rose to 88 ms only while a history was recorded. Counting the leader's bytes by
peer showed why. The history's clients call every node by name, and drew up to 5.5 MB/s from the leader, in bursts, beside
9 MB/s for the followers. Listeners and mirrors drew next to nothing. The client library reads from the leader only when no other node serves.

## Filling small listeners

While the log still reaches back to its first entry, an empty listener replays it instead of copying a checkpoint. That
was a surprise, and the slower way for a crowd: 241 one-core listeners took a median of 70 s, and 188 s at worst, against 52 and 58 s
once the log had been cut. The slowest spent over a third of its core on compaction. A listener now prefers the checkpoint
([catch-up.md](catch-up.md)).

Twenty such listeners that got 100,000 reads/s while they were still filling never recovered within the minute: the p99
was 7 s, and 15,187 reads timed out. Filled first, they served 85,000 with a p99 of 42 ms.

## A thousand machines

We could afford about thirteen minutes of them. The 989 listeners filled from one another in 66 s, with no warning in any log that we collected, and no election.
A tenth were killed, and the rest had parents again within 1.1 s. None of the three failures that we feared showed in those steps.

The traffic runs went worse, partly through our own mistakes.

- The first run at 400,000 reads/s never began, because its start time had passed when the command reached the machines. So the first traffic that the listeners'
  cold JVMs saw was 2,000,000 reads/s, and we have no figure for the leader at 400,000.
- To reach all listeners from six generators, each I/O thread used 64 to 165 of them instead of 24. Each machine then talked to hundreds of peers,
  and on this network a packet to a peer that has been quiet is delayed, by seconds when many start at once.
- At 2,000,000 reads/s, twice, generators fell behind by very different amounts: medians from 21 ms to 15 s. Their writes stalled too, and the network reported four
  generators as unresponsive. At 400,000, four generators had a p99 of 50 ms, and two stalled for 200 to 600 ms every other second, reads and writes alike.

That points at the generators' machines, but we did not profile them, and a client that keeps trying hundreds of slow listeners may have made it worse. The same code
with 265 listeners, 32 to a thread, gave 38 ms at every generator. Next time: thirty small generators at the default of 24 listeners, warmed at a low rate first.

## What limits it now

| Target missed | Why, as far as we know | Not yet tried |
|---|---|---|
| A read p99 of 10 ms | The two round trips alone take 8 ms here, and a busy leader adds a third. On a quick day the median second reached 10.5 | Machines whose packets are cheap, where the model gives 8.6 ms |
| A write p99 of 25 ms over ten minutes | The leader's compactions | Pacing them by the rate of writes, with a term for the backlog |
| 0.5 s for writes after a pause or cut, and 100 ms for a transfer | 0.3 s to notice, then a leader whose code is cold and whose rows are on disk | Rehearsing the network path too; followers reading a sample of the rows |
| An empty listener in 90 s | It copies 4 GB, then reads it all into memory | Filling memory from each file as it arrives |
| 400,000 reads/s at 100 ms on 1,000 nodes, and 2,000,000 at 40 | See above. The model gives 44 ms at 2,000,000 | Many more generators |
