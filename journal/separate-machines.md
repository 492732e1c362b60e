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

**Chosen (02736b7):** a follower with more than three children gathers for them; with fewer, they ask directly. Reads
lose about a millisecond at the median and nothing at the p99, writes gain a third, and the leader's work stops
depending on the listeners at all. The cost falls on a network with cheap packets, where the model puts direct asking
at 6.8 ms and this at 10.5. Switching on measured queueing would get both, and has not been tried.

The simulator caught the first version: the children of a follower that had lost its leader took up to 1.2 s to
answer again, against 0.5 s before, because they no longer heard of commits from anyone else. They now ask the voters
too once their parent is 40 ms late.

## Collector pauses

With a fixed young generation, listeners paused for 14 to 48 ms every 1.5 s. A first touch of memory is slow on these
machines, and each collection promoted about 5 MB into untouched pages. With `-XX:+AlwaysPreTouch
-XX:ParallelGCThreads=2` the pauses were 4 to 10 ms; we did not separate the two flags. They are not the default, since
nine local processes would then claim 16 GiB at once.

## One-core listeners

Twenty of them, at 5,000 reads/s each, had a p50 of 295 ms and a p99 of 2.2 s, and one refused reads throughout. They
were fully busy even at 2,000 reads/s each: 35% went on the tunnels, 20% was stolen, and the node had half a core to
take some 900 feed packets and 450 apply steps a second. Two things were wrong.

- The feed and the checks ran at the pace of a large machine. A one-core listener now checks at most every 10 ms, and
  gets its entries with the answer (96efa7b).
- The client made it worse. When every node was slow, every node looked stalled, and leaving a stalled node was free,
  so reads were sent twice (4844b8f).

After both, 90 such listeners served 200,000 reads/s with a p50 of 29 ms, and 252 served 400,000 with a p99 of 96 ms.

## What limits it now

The best p99 on four-core machines was 14 ms over nine seconds and 19 ms over fifty, against a floor of 10. A read
crosses the network at least twice, and an idle check alone had a p99 of 2 to 7 ms. Beyond that come young collections
on the listener, its follower and the leader, and the apply step, which still took 25 to 38% of a core. The next things to
try are an apply step that allocates less, and a network whose packets are cheap.
