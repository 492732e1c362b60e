# Who gathers a check's quorum, and when entries travel

## Problem

A default read waits for the client's round trip, for its check to start, for the check, and for the entry that the
check names. At 2.1 ms a round trip and a limit of 10 ms, each hop counts. The other limit is the leader, whose work
must not grow with reads.

## Method

All figures here are from the **model** (`simulation.scale`), not from machines: the production replicas, five voters,
20,000 writes/s in entries of 20, 150 bytes a write, gigabit links, one way 0.75 ms plus an exponential 0.3 ms, and
10 µs of the core thread for each message sent or received. Reads cost nothing once released, and their times include
the client's round trip. The alternatives are in commit 6d27b1d, chosen with `-Dexperiment=`, and were removed in
d13db1b. Pacing was three checks per round trip, and every voter was asked.

## Results

`ScaleStudy steady 20 8 4 1000 150 400000 SEED`; three seeds agreed within 0.1 ms. With no listeners the leader sends
13.2 MB/s and is 13% busy.

| Who gathers | Entries travel | p50 ms | p99 ms | Reads a check | Leader MB/s | Leader busy |
|---|---|---|---|---|---|---|
| **The top listener** | **before commit** | 4.9 | 6.8 | 15 | 17.0 | 64% |
| The top listener | after commit | 5.6 | 7.9 | 15 | 17.0 | 64% |
| The leader | either | 7.6 | 9.8 | 31 | 15.3 | 50% |
| The follower | either | 7.9 | 10.5 | 33 | 13.8 | 23% |

With 995 listeners, the top listener gave a p99 of 19.6 ms with the leader 87% busy, and the follower 24.3 ms and 24%.

Only the first two leave room under 10 ms for the read itself. Holding entries saves 1.1 ms of the p99, because the
commit no longer has to pass through the follower; it saves nothing where the answer itself passes through one. It
cost one small class, `RelayAppender`: the hash chain lets any (index, hash) from the leader commit what is held.

The price is the leader's load, which follows the number of top listeners and nothing else. It was the same at
2,000,000 reads/s as at 400,000 (77 reads a check), and half as much at 10,000.

## When packets are dear

On real machines packets cost several times what the model assumes, and for a while followers gathered for their
listeners ([separate-machines.md](separate-machines.md)). But that takes two round trips, so it misses 10 ms on any
network 2 ms wide. Commit aa2c426 went back to asking directly, with two limits on the packets:

- **A share of the leader.** Listeners space their checks so that all together ask it 8,000 times a second at most.
- **A bare quorum.** A busy node asks only the voters that answered first last time. It asks all when a check is late,
  when it is not busy, and every 64th time. A reply is good for earlier checks too, so the next check is the hedge.

`ScaleStudy steady 20 6 6 10000 112 400000 1`, in a scratch build with 40 writes to an entry and two costs of a message:

| | 10 µs: read p50, p99 | Leader busy | 40 µs: read p50, p99 | Write p99 | Leader busy | Messages/s to a listener, at 10 µs |
|---|---|---|---|---|---|---|
| The follower gathers | 8.5, 11.2 | 15% | 9.4, 12.4 | 10.2 | 50% | 929 |
| Direct, no limits | 5.1, 7.0 | 43% | 7.4, 9.8 | 12.2 | 99% | 4,853 |
| 8,000 a second, all five voters | 5.9, 8.4 | 24% | 6.3, 9.0 | 8.5 | 90% | 2,533 |
| 6,000, a bare quorum | 6.5, 9.5 | 20% | 6.8, 9.8 | 7.7 | 75% | 1,445 |
| **8,000, a bare quorum** | 6.1, 8.6 | 24% | 6.5, 9.1 | 8.0 | 90% | 1,748 |
| 12,000, a bare quorum | 5.7, 7.9 | 31% | 7.4, 9.8 | 10.3 | 99% | 2,283 |

A fixed share is within 1.6 ms of the best at either cost. Real machines then showed that it still slows writes, so a
busy leader has the followers gather after all (a765735).
Sending entries only with a check's answer saved an eighth of a listener's messages and cost 2.3 ms of p99, so only
one-core listeners do that.

## One check for each read

The classic read index, with the leader still merging its own rounds, at 20 listeners:

| Reads/s | 10,000 | 30,000 | 40,000 | 50,000 |
|---|---|---|---|---|
| Read p99 ms | 8.9 | 9.4 | 11.3 | 36.0 |
| Write p99 ms | 7.9 | 9.9 | 9.5 | 28.5 |
| Leader busy | 44% | 82% | 97% | 100% |

It ends at a tenth of the required rate, and takes the writes with it.

## Smaller decisions

- **A reply to one check is good for every earlier one**, since it was sent after they all started. So a retry is just
  the next check, a voter answers only an asker's newest probe, and a new leader can answer parked probes again.
- **Idle checks ride with the parent's next one.** Otherwise a thousand idle nodes, merged into 32, would keep every
  voter answering without pause. It costs up to 100 ms of staleness for each level.
- **Parked reads have no timers.** A check that does not finish takes the node past its lag limit, which refuses them.
  A session that is ahead waits for one check; if it is still ahead, its index was never committed.

## A wait at every level

On 241 real one-core listeners the median read took 27 ms at any load: three levels, each paced at 10 ms.

**The model's small machines.** A packet costs 100 µs at each end, a byte sent 23 ns, and reads and applying share the
core. Each node also stalls for an exponential 4 ms every 120 ms, which we fitted to the p99 at 241.

| Listeners | Measured p50, p99 | Model |
|---|---|---|
| 20 | 15, 42 | 14, 24 |
| 95, some still filling | 22, 79 | 24, 39 |
| 241 | 27, 54 | 31, 52 |
| 301; 300 in the model | 27, 50 | 32, 52 |

So the model is up to 5 ms slow at the median, and lacks the tail of listeners that have 4,000 reads/s each.

**Options.** `ScaleStudy steady N 6 4 1000 120 READS 1 10`, with 85,000 reads/s at 20, 400,000 at 95 and 300, and
2,000,000 at 995. One run each. The first three rows are 1fd8afb; 2f580d7 removed the second and third.

| Read p50, p99 ms | 20 | 95 | 300 | 995 | Messages/s to a listener, at 995 | The busiest one's core |
|---|---|---|---|---|---|---|
| Every node at 10 ms | 14, 24 | 24, 39 | 32, 52 | 41, 66 | 308 | 49% |
| Children time their checks to the parent's (`-Dbeat=true -Dmargin=500`) | 14, 24 | 21, 36 | 27, 49 | 36, 63 | 291 | 49% |
| Relays at 3.3 ms, leaves at 10 (`-Dparts=3`) | 14, 24 | 19, 33 | 24, 43 | 30, 53 | 406 | 65% |
| **3 to 10 ms by load, and twelve to a follower** (f33a749) | 10, 20 | 14, 27 | 17, 36 | 23, 44 | 753 | 69% |

Timing was the only option that needs no more packets, and we expected it to win. It gained 3 ms at the p99, and 4 with a
wider or a self-adjusting margin (at 241). Our reading is that a relay's core is taken for some 4 ms of every 10 by
passing entries on and applying them, so it cannot keep an appointment, and each miss costs a whole pace. Added to faster
relays it gained under 1 ms. Its first trial showed almost nothing, because the simulator's clocks drift by up to 5%. The model's now
drift as real ones do.

**Chosen (def233f):** spend the time that is spare. A shortest pace of 5, 4 and 3 ms gave a p99 of 45.7, 45.2 and 44.4 at
995. A fixed short pace would be simpler, but these listeners have been overloaded by packets before, and we know a
packet's cost only roughly. With 250 µs a packet, a fixed 4 ms kept the busiest node 90% busy; following the load gave 69%, and
a p99 of 60 ms against 63 at 10 ms. The load leaves out work of low priority, or each compaction would slow a subtree.

The goal of 40 ms at 995 is still missed in the model.

**On real processes.** One voter and six listeners, in two chains three deep, three listeners to a core, on loopback, at
4,000 reads/s and 1,000 writes/s. In four runs of each, the read p50 fell from 8.1-10.1 ms to 3.6-4.5, and the p99 from
21-27 to 11-20. The write p99 was 6-54 ms before and 7-84 after, on a disk that other work was using.

**Whom clients ask.** Clients prefer the nodes that answer soonest, which are the relays at the top. In a scratch build at
995, with that preference:

| Listeners offered | p50, p99, if a read costs 10 µs | If it costs 40 µs |
|---|---|---|
| All | 20, 41 | 32, 58 |
| **All but the 48 that feed other relays** (16112cc) | 21, 42 | 25, 46 |
| Leaves only | 24, 45 | 24, 45 |
