# Twenty listeners on separate machines, with fifty million keys

## The questions

On one busy machine, nodes and generators starve each other, and packets cost a tenth of what they cost between machines. So these were still open:

1. Do five voters and twenty two-core listeners meet their floors with 50 million keys: at 400,000 reads/s, at 1,500,000 for ten minutes, when the leader fails, and during a rolling restart?
2. How many first stats fail when 8,000 small clients start within a second, just after the voters restarted?
3. Do reads fail when every listener is killed and restarted under load, and is [the voters' pacing](review-of-the-read-path.md#could-the-voters-have-borne-the-reads) the cause?
4. Do clients [stop routing by key range](routing-by-key-range.md#when-routing-pays) when a listener's pool holds most of its store?

The smallest cluster that answers them has those 25 nodes, and eight generators.

## What was run

The voters had eight cores, and the listeners two with 8 GiB. Seven generators had six cores, and one had eight, of which Ledgerview had two to itself. The build was `ced85557`, with TLS, trained caches and default settings.
`bench create` gave each voter its 50 million keys in 10 to 13 s, where loading them through the log had taken 206 s. The twenty listeners then filled in 40 to 47 s, and Ledgerview built its totals in 34 s.
Every run had 20,000 writes/s. The cluster was held for 37 minutes, which is 80 core-hours. The runs' writes raised the keys to 56 million.

Times are in ms. Percentiles are of the merged shards and the whole run, with its doubled seconds. The bare program's are the means over the four generators that timed it.
The hosts kept up to 30% of a machine's time from it, and the generator beside Ledgerview was the slowest of the four, for the bare program too.

**No answer was wrong in any run.** Ledgerview's totals were exact after every run but those with small clients, which did not compare them.

## Steady load

| Reads/s | Generators | Read p50, p99, p99.9, max | Bare p50, p99 | Ratios | Write p99 | Ledgerview's lag p99 |
|---|---|---|---|---|---|---|
| 400,000 for 60 s | 4 | 6.2, 16.8, 28, 99 | 3.5, 12.4 | 1.75, 1.36 | 23.7 | 85 |
| The same, with a blocking caller on each generator | 4 | 6.9, 21.8, 41, 108 | 4.3, 19.1 | 1.59, 1.14 | 26.8 | 138 |
| 1,500,000 for ten minutes | 8 | 9.6, 62.5, 124, 428 | 4.6, 18.2 | 2.07, **3.42** | 41.0 | 258 |

The blocking callers' p50 was 5.4, or 1.24 times the bare one. The first run's p50 is exactly on its floor, so it has no slack.
At 400,000 a read spent 3.8 in its listener, of which 3.5 was the wait for its check. The median listener was 43% busy, and the leader used 1.3 cores.

**The ten minutes miss their floor of three times the bare p99.** None of their 942 million answers failed. The doubled seconds cause the miss: their median p99 was 118, and that of the calm ones 30.
The listeners' machines were 70% busy, though the nodes used only 0.71 cores of two. The tunnels and the hosts had the rest. We did not look for the highest rate that meets the floor.

## The leader fails

Each fault hit the voter that led at the time. A pause or a cut lasted 4 s. **No request failed.**

| Reads/s | Fault | Slowest read | Slowest write |
|---|---|---|---|
| 400,000 | Cut off | 370 | **700** |
| 400,000 | Paused | 442 | **1,003** |
| 400,000, in a doubled second | Paused | 432 | **901** |
| 400,000, in a doubled second | Killed | 270 | **815** |
| 400,000 | Killed | 140 | 241 |
| 1,500,000 | Cut off | 573 | **950** |
| 1,500,000 | Paused | **634** | **1,171** |
| 1,500,000 | Killed | 284 | **618** |

The floor is 600. Reads missed it once in eight faults, and writes seven times. At 400,000, no read was answered for at most 315, and no write for at most 580. So the slowest writes also waited up to 420 behind the backlog, or for a second try.
We did not trace which. Every voter had been restarted before each run, so most successors were leading for the first time since.

Our first attempt at this run had no load: the generators were given their start time too late, and refused it. Its five faults hit an idle cluster.

## A rolling restart

At 400,000 reads/s, each node was stopped with SIGTERM as soon as the one before it was ready again. A voter took 3 to 6 s, and a listener 8 to 20, of which 4 to 7 went to stopping.
We had allowed 180 s, which covered **the five voters and only thirteen of the twenty listeners.** No call failed.

| Seconds | The worst second's read p99 | Slowest read; write |
|---|---|---|
| The 20 calm ones before, whose median had a p99 of 20 | 64 | 100; 86 |
| While voters restarted | 100, as the leader handed over | 144; 430 |
| While listeners restarted | 74 | 123; 110 |

That is five times a calm second, where the floor is three. One calm second was itself over that floor, so only the handover stands out clearly from these machines' noise.

## 8,000 clients

All voters were killed, and were ready again 2.5 to 5 s before the clients began. Seven generators ran `bench --clients 1143 --warm-up 0` at 24,000 reads/s in all, so 95% of the clients had a read due in the first second.
The eighth sent only the writes.

| Reads were due for | Threads that sent them, in each generator | Reads | Failed | Read p50, max | Write p99 in each of the first 12 s | The voters' connections rose for |
|---|---|---|---|---|---|---|
| 14 s | 1 | 336,122 | 0 | 8,700, 27,900 | 28 to 46 | 15 s or more |
| 2 s | 32 | 48,004 | 0 | 7,000, 15,800 | 18 to 25 | 9 s, to 20,200 |

Calm seconds typically had a write p99 of 16 to 25. **No stat failed, but the clients did not start within a second.** The generators were 80 to 90% busy throughout, and the voters 40 to 85%.
Reads that succeeded after more than a call's 10 s must have waited in the generator before their call began. More sending threads helped little: in the one generator that we examined, the clients' own threads took 2.9 cores, and the compilers 1.0.
So this shows that five cold eight-core voters take over 2,000 connections a second without harm to writes. The floor's burst needs about ten times the generators' cores, and is not shown.

While no voter ran, writes waited up to 3.2 s. In the first run 4,660 of them were refused by their client, which had too many calls in flight. That was before the small clients began.

## Every listener is killed

All twenty were killed at once, and started 10 s later. The first was ready after another 7 to 9 s.

| Reads/s | Followers answered meanwhile, a second | Reads that failed | When | Refused by voters | Write p99; slowest | Ledgerview's lag p99 |
|---|---|---|---|---|---|---|
| 400,000 | Up to 296,000, at 85% busy | 5,317,822 | From 5 s after the kill until 9 s after the first was ready | 0 | 64; 199 | 4,358 |
| 150,000 | All of them | 514,869 | Only in the 9 s around and after the first one's return | 0 | 31; 102 | 4,391 |

**Reads fail, and pacing is not the cause.** No voter refused a read, and no write took the 250 ms at which pacing starts. No metric shows a voter that only delays reads, but in the first run the followers' cores were nearly full,
and in the second the reads failed only once they had left the followers. So we did not run a build without pacing.

The second run shows the cause. The followers carried the whole load for 16 s without a failure. Then the first two listeners became ready, and within a second the clients took every read away from the followers:

| Second | Listeners ready | Reads at voters | Reads at listeners | Failed |
|---|---|---|---|---|
| 20 | 0 | 162,000 | 0 | 6 |
| 21 | 0, and 2 by its end | 121,000 | 3,500 | 33,000 |
| 22 | 2 | 2,600 | 10,000 | 144,000 |
| 23 | 4 | 0 | 28,000 | 125,000 |
| 24 | 5 | 0 | 46,000 | 101,000 |
| 25 | 7 | 0 | 77,000 | 80,000 |
| 26 | 8 | 0 | 130,000 | 23,000 |
| 28 | 15 | 0 | 156,000 | 4,800 |
| 29 | 18 | 0 | 154,000 | 0 |

A cold listener answered 5,000 to 10,000 reads a second at first, and the clients shed the rest. That is `Balancer`'s rule: followers serve only while no listener can, so that an overload stays where it is.
It is right for a fleet that is overloaded, and wrong for one that is mostly still away. The followers should keep the reads that returning listeners have no room for, until those have taken over. That was [built afterwards](listener-outage.md).
The listeners themselves refused only 17,000 reads, so the later change to `LoadShedder` (`111ec88f`) cannot mend this.

Ledgerview fell over 4 s behind in both runs, though the voters were well. We did not trace that.

## Small listeners

We restarted the listeners on one core each, with the heap of 1 GiB and the pool of 2,160 MiB that a machine of 4 GiB gives. Their stores had grown to about 3,180 MiB, so a pool held 68%, and the listeners divided the keys.
**The tunnels kept the second core,** so packets were cheaper than on [the real one-core machines](thousand-nodes.md#twenty-listeners), and the latencies cannot be compared with theirs. Each row is one run of 20 s.

| Reads/s | I/O threads in all | Client | Reads that needed the disk | A listener's TCP segments in, a second | Read p50, p99 | Bare p99 |
|---|---|---|---|---|---|---|
| 400,000 | 12 | Default | 1.2% | 7,100 | 22, 113 | 23 |
| 400,000 | 12 | `--max-listeners 19`, which cannot route | 30% | 4,070 | 20, 95 | 28 |
| 100,000 | 64 | Default | 23% | 7,760 | 12, 36 | 23 |

No metric says whether a client routes, so we judge by the disk reads. **The slow threads mostly stopped routing, and the busy ones went on.** That is what the rule intends at 68%: a busy thread's packets carry many reads either way.
The slow threads' load is the one that swamped twenty listeners before, and no read failed now. But routing did not pay the busy threads either: without it, their p99 was a sixth lower, which is within the noise.
The two-core listeners, whose pools held everything, never divided the keys.

## What to fix next

1. Clients leave the followers as soon as one listener is back, and most reads then fail for several seconds.
2. Writes wait up to 1.2 s when the leader fails.
3. Ledgerview stalls for over 4 s when all listeners are lost.
4. At 1,500,000 reads/s, the doubled seconds have four times the p99 of the others.
5. A leader's handover raises a second's read p99 fivefold, and holds writes for 430 ms.
6. `bench --clients` cannot start 8,000 clients within a second on 42 cores.
