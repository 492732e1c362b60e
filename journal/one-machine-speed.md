# Speed on one machine

The final figures are among [those of release 0.1.0](release-0.1.0-figures.md). This is how they came about, and why the goal
at 50 million keys is missed. Unless it says otherwise, a figure is from one run on an idle 32-core machine.

## What the burst means

The mix doubles for 1 s in 30, and that second holds a fifteenth of all requests. So a p99 at 200,000 reads/s is really
a test at 400,000 reads/s and 40,000 writes/s, on six listener cores that each also apply every write.

The baseline cost a listener about 0.9 core before any read, and 16 µs a read (busy machine). Half of its profile was
RocksDB lookups, which [the copy in memory](reads-from-memory.md) removed. After that, a listener at 150,000 reads/s of
its own (`4a09c85`) spent its CPU on:

| | Share |
|---|---|
| Finding rows and building replies; half of that is copying tree pages from memory | 44% |
| Applying writes | 19% |
| Sockets, parsing and parking on the request loops | 18% |
| Checks and the log stream | 11% |
| Pages of 1,000 | 6% |

## Tried

- **Fewer entries.** A follower used 0.7 core at 20,000 writes/s, over 30 µs a write against about 6 at the peak, so the
  cost was per entry. Holding an entry back only while another awaited its commit (`fd11bf4`) did little, since commits
  take about a millisecond. Gathering writes for up to 2 ms under load (`ddcc4d7`) took followers to 0.55 core, and
  raised the write median in set-up A from 2.1 to 3.2 ms. Other changes landed between those measurements.
- **Short scheduler slices** (`1f6a9b5`, removed in `0434d9c`). A read passes through five threads, and Linux may keep
  each waiting for 2.8 ms on a busy core. Asking for 0.2 ms slices should have cut the tail. It never did:

  | Read p99 in ms; cores per listener | Short slices | Default |
  |---|---|---|
  | 120,000 reads/s from RocksDB | 259; 1.77 | 155; 1.64 |
  | 200,000 from memory, `4a09c85` | 524; 1.52 | 57; 1.55 |
  | 200,000 from memory, `8f7ee6c` | 1,286; 1.70 | 67; 1.36 |

  In the last two pairs the short slices ran first, just after loading, which counts against them. With no sign of a gain
  we removed them. Lower priority for compaction and the compiler stayed, and was not measured on its own.
- **The change stream in wire form.** Three views each read the stream, and building its messages was 5 to 13% of the
  CPU of the listener that fed them. It is now 1 to 3%.
- **The collector:** see [jvm-flags.md](jvm-flags.md).
- **The generator.** Once a backlog formed, its own pauses grew from 2 ms to over 100 and kept the backlog alive, so a
  near miss read as seconds. Its I/O threads were also about three quarters busy in the burst. It now has twice as many.
- **Sorting each batch before RocksDB** showed nothing in a loop of its own below 20,000 rows (busy machine).

## From a missed floor to the floor

At `3b1c181` no rate kept a p99 of 10 ms, and even an ordinary second was near 8. The runs in this section had the
cluster on 13 cores and the generator on 7, while builds and tests kept the other 12 busy. The machine's speed drifted by
a third within minutes, so we switched settings every three seconds within a run, and compared each setting's seconds.

There was no single cause. `perf sched` showed that each of the seven threads on a read's way waited 0.9 to 1.3 ms for a
core at its own p99, and 3 to 4 ms at p99.9. The collector's log showed pauses of 3 ms, with every third near 10. And in
the doubled second the listeners were simply full. In the order that we mended them:

| Change | Effect |
|---|---|
| [Searching the tree in place, sixteen reads at once](reads-from-memory.md#sixteen-reads-at-once) (c846583) | A request loop's cost for a read fell from 8 to 5.3 µs at 100,000 reads/s a listener, and 3.7 at 280,000 |
| [A cheaper apply step](apply-step.md) | With the tree's edits in place, the apply thread went from 22% of a core to 11% |
| [Heaps claimed at the start](jvm-flags.md#fresh-pages) (cd662e3) | The long pauses were first touches of memory |
| [Checks that ask a bare quorum](separate-machines.md) | Fewer packets for each check |
| Pinned request loops (677bdc2) | Below |

After the first four, 200,000 reads/s for a minute had a p99 of 7.1 ms.

## Keeping the cores for reads

In a doubled second, a compaction at the lowest priority still had 78% of a core, while both request loops queued on the
other one and spent more time waiting than running. A priority says how to share a core, and not which core to wake on.
At a steady 560,000 reads/s and 40,000 writes/s, with each setting run twice for fifteen seconds:

| A listener's threads | Median second's p99, ms | The p99 that nine seconds in ten kept |
|---|---|---|
| Lower priority for background work | 24, 20 | 48, 48 |
| Background work in `SCHED_IDLE` | 14, 17 | 23, 22 |
| **Lower priority, and each request loop pinned to a core** | 15, 10 | 19, 22 |
| Pinned, and all background work at the lowest priority | 12, 12 | 16, 22 |
| The same, with short slices for the core and apply threads | 14, 11 | 27, 22 |
| Pinned, and `SCHED_IDLE` | 12, 14 | 17, 22 |

We set these from outside the process, so the losers have no commits. `SCHED_IDLE` also works, but an unprivileged
thread can never leave it, and a busy neighbour would then stop compaction altogether. Loops are pinned only when there is
one for each core that the process may use. A container with a CPU quota and no core set gets no pinning.

## A backlog buried the followers

Twice, a run near capacity collapsed for tens of seconds while the listeners were half idle. Pausing all three for 0.8 s at
480,000 reads/s reproduced it: the slowest read took 7.4 s. A listener with too many parked reads refuses, and the client
took that for an outage and sent its whole backlog to the followers. They read from RocksDB, slowly, and their reads held
every slot that the client had. The backlog now waits in the client (d2fcb2e), and the same pause gives a slowest read of 1.2 s.

## Tried without gain

- **Fewer checks.** A gap of 2 ms instead of 1 saved a tenth of a core on each listener, and added 0.9 ms to the median.
- **No speculation in the compiler** (`PerMethodTrapLimit=0`). The first bursts after a start take paths that C2 has never
  seen, and their p99 was 56 and 166 ms at 330,000 reads/s, against 17 and 13 two bursts later. With the flag it was 39
  and 34 at once, but a read cost about 15% more for good. So a listener's first two or three bursts remain slower.
- **Compact object headers** changed nothing that we could measure.

## A restart under load

The alternating runs started 100,000 reads/s as soon as the cluster was up, and 300,000 a minute later. All three overloaded,
and one for over two minutes. Our own runs had waited for the copy in memory, and so had never shown it.
[The cause, and what we did](restart-under-load.md).

## Beside the peer

[Cheaper writes](apply-step.md) doubled the peak of writes. Reads per CPU-second hardly moved, from 504,000 to 518,000,
against a goal of about 620,000. We had blamed the wait for memory in the row cache, and the cost of storing writes. Fetching
sixteen cached rows at once and halving the apply step show that guess to have been mostly wrong.

A profile of a listener at its peak (`2f0408e`) has the row cache at 20%, over half of it in the method that takes a shard's
lock, parsing at 11%, building keys and replies at 13%, sockets and waking at about 15%, and the apply step at only 2.5%. The
compiler still took 10%, since the peak is measured within a minute of the start. A cache that reads without a lock is the
next thing to try. Two runs on another machine, without the peer beside them, gave 635,000 and 625,000.

## What limits it now

The goal of 600,000 means 400,000 reads/s on each listener in the doubled second. At 283,000, with 40,000 writes/s, a
listener used 1.7 of its two cores (`01e7a31`), and the p99 was 22 ms:

| | Share of its CPU |
|---|---|
| Finding leaves; half of that is waiting for memory | 23% |
| Small lists, and pages of 1,000 | 15% |
| Stats after the leaf is found, and encoding replies | 12% |
| Parsing and validating | 7% |
| Sockets and waking, on the request loops | 12% |
| Applying writes | 10% |
| Checks and the log stream | 10% |

So the doubled second would need about 2.2 cores, and some room above that to keep its tail. No part is large enough to
give that. A path that parsed and answered stats without protobuf objects might save a sixth, at the price of writing
validation and replies twice. More cores are the cheaper answer, since listeners add up.
