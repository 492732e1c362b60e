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
cost one small class, `Intake`: the hash chain lets any (index, hash) from the leader commit what is held.

The price is the leader's load, which follows the number of top listeners and nothing else. It was the same at
2,000,000 reads/s as at 400,000 (77 reads a check), and half as much at 10,000.

On real machines packets cost ten times what the model assumes, and the choice changed for clusters of more than a
dozen listeners: see [separate-machines.md](separate-machines.md).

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
