# Twenty listeners again, at the release of 0.4.0

## The questions

[The last run](twenty-listeners.md) left six things to fix, and the client, the failover and the write path have changed since. One machine cannot answer these,
because its nodes and generators starve each other, and its packets are too cheap:

1. Does the released build meet the floors at 400,000 reads/s, in three runs, and for a lone caller?
2. Do reads still fail when every listener is killed and restarted? Last time 5.3 million did.
3. How slow is the slowest request when the leader is killed, paused or cut off? What does a rolling restart of all 25 nodes cost?
4. Do twenty listeners hold 50,000 clients? Do first stats fail when 8,000 really start within a second, just after the voters restarted?
5. How does `engines` run on separate machines? Does the loss of a zone fail a read? That has run only in the simulator.
6. Are 1,500,000 reads/s for ten minutes within three times the bare p99? Last time the ratio was 3.4.

The smallest cluster that answers them is the last run's, with 130 cores. The fourth question needs more generators, which are added for that step alone.

## What was run

The build was `9455ea54`, with TLS, trained caches and default settings. The five voters had eight cores, and the twenty listeners two. Seven generators had six cores, and one had eight, of which Ledgerview had two.
The small clients ran on 25 more machines of eight cores. Each voter got its 50 million keys in 9 to 12 s, and the listeners were ready 44 to 70 s after that began. Every run had 20,000 writes/s. The cluster was held for 40 minutes, which with the added machines is 117 core-hours.

Times are in ms. Percentiles are of the merged shards and the whole run, with its doubled seconds. The bare program's are means over four generators.
Its trips pass through the first voter, so it gave up in the two runs that cut that voter off. These are other hosts than last time, so only ratios compare, and those roughly.

**None of 1.25 billion answers was wrong.** In each of the 13 runs, Ledgerview's totals changed by exactly the run's writes.
We also began `ledgerview verify` after the ten minutes, but had allowed it too little time. We stopped it at 59% after 100 s, so it gave no verdict.

## Steady load

| Reads/s | Read p50, p99, p99.9, max | Bare p50, p99 | Ratios | Write p99 | Ledgerview's lag p99 |
|---|---|---|---|---|---|
| 400,000 for 60 s | 5.4, 16.5, 25, 66 | 3.7, 15.7 | 1.49, 1.05 | 15.4 | 158 |
| The same | 6.1, 23.4, 40, 74 | 3.7, 13.7 | 1.63, 1.71 | 26.1 | 199 |
| The same, with a blocking caller on each generator | 6.5, 23.6, 36, 68 | 4.1, 17.2 | 1.58, 1.37 | 25.9 | 109 |
| 1,500,000 for ten minutes, from eight generators | 10.1, 75.3, 188, 672 | 3.8, 16.6 | 2.67, **4.53** | 44.3 | 139 |

The blocking callers' p50 was 5.0, or 1.22 times the bare one. At 400,000 a read spent 3.1 in its listener, against 3.8 last time, and 2.8 of that was the wait for its check.
The listeners' shares were very uneven there, from 1,300 to 49,000 reads/s.

**The ten minutes miss their floor of three times the bare p99, and by more than last time's 3.4.** No request failed. The typical seconds were as before: the doubled ones had a median p99 of 115, against 118, and the calm ones 28, against 30.
But the tail was longer, with a p99.9 of 188 against 124, and the bare program was quicker. One run each cannot tell the build from the hosts. This one also came after the faults and the small clients, and before `engines`.
The listeners' machines were 69 to 76% busy. One answered 6,700 reads/s and another 126,000, where the median had 73,000.

## The leader fails

The load was 400,000 reads/s. Each fault hit the voter that led at the time, and lasted 4 s. **No request failed.**

| Fault | Slowest read | Slowest write | The slowest write last time |
|---|---|---|---|
| Killed | 128 | 346 | 241 |
| Killed, in a doubled second | 105 | 362 | 815 |
| Paused | 358 | 498 | 1,003 |
| Paused, in a doubled second | 451 | **733** | 901 |
| Cut off | 367 | 582 | 700 |
| Cut off | 395 | 557 | |

The floor is 600, so one fault of six missed it, where four of five had. The first four successors were leading for the first time.
[A new leader now holds early writes](failover-waits.md), which is the likely cause of the gain, but we did not run without it. There was no time to repeat the faults at 1,500,000 reads/s, where they were slower last time.

## A rolling restart

The same run went on to restart all 25 nodes, each as soon as the one before it was ready. A voter took 2 to 4 s, and a listener 8 to 16. **No call failed.**

| Seconds | The median second's read p99 | The worst second's | Slowest read; write |
|---|---|---|---|
| 14 calm ones before | 16.9 | 32 | 101; 65 |
| 17 in which voters restarted, with two handovers | 19.8 | 38 | 100; 223 |
| 221 in which listeners restarted | 16.3 | 30 | 103; 99 |
| 30 calm ones after | 17.4 | 39 | 65; 60 |

The worst second was 2.2 times a calm one, which meets the floor of three. Last time it was five times. Since this build, `f7b3f6f7` has made a voter drain before it stops, and that was not run here.

## Every listener is killed

All twenty were killed at once, and started 10 s later. The first was ready after another 7 or 8 s, half after 10 or 11, and the last after 24 or 33.

| Reads/s | Reads that failed | Last time | Write p99; slowest | Ledgerview's lag p99 |
|---|---|---|---|---|
| 400,000 | **2,338,654** | 5,317,822 | 77; 221 | 2,023 |
| 150,000 | 0, and the slowest took 3,883 | 514,869 | 17; 41 | 4,784 |

**[The fix](listener-outage.md) works, but it cannot save the full load.** The followers now kept answering until the listeners had room: 250,000 to 330,000 reads/s for 10 s after the first was ready.
But four followers at 85 to 90% busy answer only about 270,000 of 400,000. The rest queued in the clients, whose queues were full 10 s after the kill, in a doubled second. Reads then failed for 12 s.
The sampled errors all said that the client had too many calls in flight. Even at 150,000, the followers answered only about 137,000 a second for the first 9 s, though they were under 80% busy. We did not trace that.

Ledgerview still falls seconds behind, which is not traced either. The second run came after the zones' run, so the voters still named their zones.

## A zone is lost

We restarted every node with one of three zones. Each listener then had its parent in its own zone. The clients named none, because `bench` has no option for it.
Each fault took two voters, one of them the leader, and seven listeners, at 400,000 reads/s. **No request failed.**

| Fault | Slowest read | Slowest write |
|---|---|---|
| One zone is cut off for 12 s | **3,834** | 635 |
| Another is killed, and started 10 s later | 377 | 342 |

Only reads that were due in the second of the cut were slow: that second's p99 was 1,196, and the next one's 23. Our guess is that a read and its hedge had both gone to silent listeners, and waited until the client gave those connections up.

## Many clients

`bench --clients` could not start 8,000 clients within a second, so we wrote `testing/bench/Crowd.java`. Its clients have default settings, the five voters as seeds, and one credential. Each has its own TLS context, and checks the version of a key of its own.
No other reads ran meanwhile. These machines allow a process 20,000 descriptors, so a node took at most 10,000 connections, and not the usual 16,384.

### 8,000 within a second

Other clients first came and went for about 20 s, which warmed the generators, and also the listeners' handshakes. Then all voters were killed and restarted, and were ready 4 to 5 s before the start.
All 8,000 first calls began within 1.01 s. **None failed.** They took 1,578 at the median, 4,856 at the p99 and 6,144 at most. None of the 65,000 later stats failed either. This is one run.

The write p99 was 66 to 76 in each of the first four seconds, against 14 to 36 in calm ones, so the goal of twice a calm second is missed. It was 102 about when the clients all closed.
Voters, listeners and generators were each about 80% busy. The clients opened 4.7 listener connections each, where two are intended, presumably because a client that sees a stall dials another listener.

### 50,000 at once

Clients arrived at a steady rate for 75 or 80 s, and all then stayed for 20 or 35 s.

| Each client reads | Stats that failed | First stats that failed | p50, p99 once all had arrived | Listener connections | The median listener's machine; generator's |
|---|---|---|---|---|---|
| Every second | **127,471** of 2,217,923 | **21,159** | 60, over 10,000 | 181,000, with most listeners nearly full | 99%; 95% busy |
| Every 10 s | 0 of 313,715 | 0, with a p99 of 216 | 7, 36 | 111,000, or 2.2 for each client | 46%; 35% busy |

**The first run was the planned one, and it collapsed.** The first call that failed began at about 21,000 clients. We had guessed that 50,000 reads/s would be a light load, but a lone read has packets of its own, and these machines pay dearly for packets.
A listener's process used only 0.66 of its two cores, while the hosts kept about a fifth, and the tunnels presumably had the rest. The generators were full too: 96% of the errors said that the client's own I/O thread was held up, and some calls took 70 s.
So the run does not say how many such clients listeners hold on a real network. It does show that clients make an overload worse. They dialled more listeners and the voters, until those were full, the leader included. No write failed, and their p99 was 37. Ledgerview's lag p99 was 1,131.

We added the second run, with a tenth of the reads, to tell the number of clients from their packets. **Twenty listeners hold 50,000 clients that read seldom.** The write p99 was 19.
The leader's connections had fallen from 8,100 to 2,900 when the run ended, which was before the last clients' seed connections had been idle for 30 s.

When starved clients closed in the first run, their I/O threads logged a `RejectedExecutionException` from `Targets.find`. By the code, the watchdog had already ended their calls and stopped its helper threads, so only the log suffers.

## `engines`

There was no time to fill a second cluster, so we wrote the workload's tables into this one, with **only 5 million keys**. The listeners then held 62 million. Eight generators had four I/O threads each. No request failed.

| Reads/s | Entries/s | Read p50, p99, p99.9, max | Bare p50, p99 | Ratios | p99 of stats; small lists; pages | Write p99 |
|---|---|---|---|---|---|---|
| 50,000 for 30 s, while `ledgerview verify` scanned | 8.0 million | 6.9, 18.4, 29, 52 | 3.7, 11.0 | 1.85, 1.67 | 18.3; 18.3; 19.1 | 29.6 |
| 100,000 for 20 s | 16.8 million | 6.9, 22.1, 32, 59 | 3.2, 11.9 | 2.15, 1.86 | 22.1; 22.0; 22.9 | 19.2 |

The median listener's machine was 45% and 54% busy. We did not look for the peak.

## What to fix next

1. Overloaded small clients dial more nodes, and so add to the overload.
2. Some reads wait almost 4 s when a third of the listeners fall silent together.
3. Ledgerview falls 2 to 5 s behind when all listeners are lost.
4. Writes can still wait over 0.6 s for a paused leader.
5. At 1,500,000 reads/s, the doubled seconds still have four times the p99 of the others.
