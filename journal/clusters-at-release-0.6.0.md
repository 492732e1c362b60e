# The two clusters again, at release 0.6.0

## The questions

[Twenty listeners](twenty-listeners-in-three-zones.md) ran on hosts that kept up to 40% of their time, and with a change to failovers that we then took back. One machine now shows failovers no slower than 0.5.0's, but it has no room for this load:

1. How slow are the slowest read and write when the leader is killed, paused or cut off with its zone, at 400,000 reads/s?
2. Do twenty two-core listeners hold 1,500,000 reads/s for ten minutes? That has not been run since 0.4.0.
3. What do the loss of all listeners and a rolling restart cost?

That takes Tessellate's own cluster of 80 cores, and generators for 1,500,000 reads/s.

[A thousand listeners](a-thousand-listeners.md) failed to fill. Its [fixes](starved-listeners.md) have since run in a model, and with a few dozen processes. The faults came from chains of 250 and from the tunnels of full machines, which neither has:

4. Do 1,000 empty listeners fill under the writes, and do those that serve go on serving?
5. With a sound tree, how many reads do they answer, and what does the loss of a tenth cost?

That takes a cluster as large as the last, which starts small and grows.

## Outcome

**Both clusters now carry 1,500,000 reads/s with no failure, and neither meets the floor's latency.** A thousand listeners fill, but in twice the floor's time, and most of those that served dropped out meanwhile.

None of 1.3 billion answers was wrong, and Ledgerview's totals were exact after each of the eight runs. `ledgerview verify` found no differing row after either cluster, in 55 and 58 million objects.
Each figure is from one run, and 0.5.0 was not run beside it. The two took about 100 and 350 core-hours. The second kept the first's voters, their data and its generators.

## Twenty listeners

The build was `5384cbb36`, with TLS, trained caches, 50 million keys and 20,000 writes/s. Five voters had eight cores, twenty listeners two, and fourteen generators eight. The hosts kept up to 22% of a voter's time.
The listeners filled in 41 to 64 s, without traffic.

| Reads/s | Read p50, p99 of the median second, in ms | Of the whole run | Bare p50; p99 | Failed |
|---|---|---|---|---|
| 400,000, for 34 calm seconds | 11.1, 39 | | Not recorded | 0 |
| 1,500,000, for ten minutes | 18.9, 59 | 16.3, 309 | 5.0 to 7.5; 25 to 43 | 0 of 930 million |

The median second at 1,500,000 is within twice the bare p99, but the whole run has ten times it, where the floor is three. The median listener's machine was 83% busy, so the doubled seconds have no room.
The busiest listener had 115,000 reads/s, and the idlest 33,000. The whole run's write p99 was 119 ms, and Ledgerview's lag p99 210.

| Fault, at 400,000 reads/s | Slowest read, ms | Slowest write |
|---|---|---|
| The leader is killed, twice | 172; 185 | 549; 453 |
| It is paused, twice | 457; 375 | 1,229; 958 |
| Its zone is cut off for 10 s, three times | 750; 1,044; 561 | 1,155; 1,810; 987 |

No request failed. A kill meets both floors, and a pause misses them. Each cut began a second before a doubled second, which we had not planned. So the 2.6 s of last time came from the hosts or from the change that we took back.

**The loss of all listeners failed 179,497 reads,** against 38 last time, at the same 250,000 a second. The followers answered about 270,000 a second at 85% busy, with a median of 35 ms, while the slowest reads grew by over a second each second until they ran out of time.
So some queue was fed faster than it was served. The failures that the generators printed name two of the four followers, which were the two slowest, at 62,000 and 65,000 reads/s against 71,000 and 73,000. We did not find why clients stayed with them. The busiest generator was 90% busy too.
Half the listeners served 14 s after their start, and the last after 28. Writes took at most 185 ms, and Ledgerview lagged by at most 1.1 s.

A rolling restart failed no call. Its worst second had a read p99 of 167 ms, or 6.4 times a calm one. That was two seconds after the first voter stopped. The last of the 25 nodes stopped just after the load had ended.

## A thousand listeners

The build was `bd65d154f`. 167 three-core machines had six listeners each, with the flags of [the first run](a-thousand-listeners.md#what-was-run). That is **187 machines and 659 cores** in all. The hosts kept 5 to 18% of most listeners' machines.

| | The first run | Now | Floor |
|---|---|---|---|
| Of 978 empty listeners: serving after 400 s; after 913 s | Under 200; about 860 | 52; 965 | All in 400 s: **missed** |
| The median one received, in copies of the store | 1.4 | 1.0 | |
| The fewest that served meanwhile, of 24 | 0 | 8 | |
| Reads that failed meanwhile; write p99 | 1,395; 322 ms | 0; 65 ms | |
| 1,500,000 reads/s: failed; p99 | A fifth; over 10 s | 0; 918 ms | 100 ms: **missed** |
| Changes of parent at that load, a second | 100 | 2 | |
| A tenth die, at 500,000 reads/s: slowest request | 1.9 s | 2.7 s, where calm seconds had 2.3 | 1.5 s: **missed** |
| The leader's bytes, CPU and write p99, against 24 listeners | 1.00, 1.44, 1.08 | 0.98, 1.68, 1.64 | 1.5: **missed** |

**The fill.** The writes lasted for 400 s of it, against 235 last time, and the store had grown to 3.2 GB. The median listener served after 547 s, and the 90th percentile after 686. Four never did.
Copies no longer went to waste, though 300 listeners still began a second checkpoint. The six copies that we looked at had moved at 4 to 7 MB/s. The machines were 90% busy while the writes lasted.
Only two of the 24 sent more than the one copy that their own fill explains, so sparing them worked. They fell behind all the same: their four machines had been full even before the crowd came.
The tree settled at three levels. The leader handed over twice by itself, as slow. We did not trace that.

**Reads.** With 36 reads/s for each listener, the median machine was 89% busy. So half a core has almost nothing left for reads here, and we should not have expected the fixes to change that.

| Reads/s | Read p50, p99 of the whole run, in ms | Write p99 | Bare p99 | Failed |
|---|---|---|---|---|
| 36,000, on 24 listeners | 803, 4,424 | 46 | 246 to 338 | 5 |
| 36,000 | 75, 373 | 75 | 37 to 49 | 0 |
| 500,000, with the faults | 107, 582 | 446 | 35 to 60 | 0 |
| 1,500,000, for a minute | 134, 918 | 307 | 31 to 60 | 0 |

The first row is a poor baseline: those listeners had only just filled, and their machines were full. The leader took 1.32 cores then, and 2.22 in the second row.
When another tenth paused, the slowest read took 3.7 s. When the leader was killed, the slowest write took 1.6 s.

`faults watch` recorded a history on the voters and 24 listeners through those faults. Every promise that it checked held, though about two fifths of its reads were refused.

## What to try next

1. Find why reads queue at the slower followers when all listeners are gone.
2. Make following cheaper. Until then a listener needs a whole core at 20,000 writes/s, and table D cannot be met with half.
3. Give a crowd more than four chains once whole copies exist, and let a slow member drop to the end of its chain.
4. Profile the leader beside 1,000 listeners. It sends no more bytes, so its extra core probably goes to the directory and the checks.
