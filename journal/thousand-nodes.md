# Towards a thousand nodes: 500 machines with fifty million keys

## The questions

One machine holds about a hundred listeners with a small store, and its packets are cheap. The models reach 1,000, but they charge only for what we thought of.
So these questions need the machines themselves, with 50 million keys and 20,000 writes/s:

1. Do the leader's bytes, its CPU and the write p99 stay within 1.5 times those with twenty listeners? What do twenty one-core listeners serve alone?
2. How long do over 900 empty listeners take to fill, all at once? The model says 179 s, and the floor is 240.
3. How many default reads do they answer within a p99 of 100 ms, and what gives way first? The floor is 3,000,000 a second.
4. How slow is the slowest request when a tenth die, when another tenth pause, and when the leader dies? The floor for the first is 2 s.
5. Does a history that is recorded through those faults keep every promise, and are Ledgerview's totals exact?

## What was run

**We asked for 1,000 machines and were allowed 500,** so the questions are answered for 464 listeners, and remain open for 1,000.

| Machines | Cores each | Role |
|---|---|---|
| 5 | 8 | Voters |
| 450 | 1, with 4 GiB | Listeners: twenty at first, and then a crowd of 430 |
| 14 | 4 | Listeners meant as relays, with `--max-children 24`. They joined and filled just before the crowd |
| 30 | 6, and 8 for the one with Ledgerview | Generators |
| 1 | 6 | The history's clients |

The build was `f710bc31`, with TLS, trained caches and `--log-retention 512MiB`. Runs marked "gathered" added only the client's `ReadGathering`, which is described below.
We loaded 50 million keys in 206 s, and the runs' writes raised that to 52 million when the crowd came, and to 56 million at the end.
The scripts were tried on one machine, and then on 41. That cluster was then grown, which saved a second load. It all took 55 minutes and 455 core-hours.

Every run had 20,000 writes/s and Ledgerview. Percentiles are of the merged shards and the whole run, with its doubled second. Times are in ms.
Most runs were timed for only 30 s, after a warm-up of 24 to 30 s. The hosts kept up to a third of a machine's time from it, so differences of less than half mean little.

The bare program's two round trips pass through a listener's machine, so on one core they wait behind our own load. Its p99 is given as the range over the three or four generators that timed it.
By the rule that adds twice its excess over 6 ms to a limit, every run at 3,000,000 reads/s without faults would be within the floor. We do not claim that, since we caused much of the excess.

**No answer was wrong in any run,** of which those on 500 machines checked 1.6 billion. After each run, Ledgerview's totals had changed by exactly the run's writes.
A `ledgerview verify` of all rows was given up at 36%, because finishing would have held all the machines for two more minutes.

## Twenty listeners

| Reads/s | Generators, and I/O threads in each | Reads go | Read p50, p99 | Write p99 | Bare p99 | The median listener, % busy |
|---|---|---|---|---|---|---|
| 100,000, just filled | 3, 4 | By key range | 21, 126 | 27 | 33 to 36 | 95 |
| 300,000 | 3, 4 | By key range | 58, 336 | 58 | 29 to 38 | 99 |
| 600,000 | 3, 4 | By key range | 67, 627 | 63 | 31 to 42 | 97 |
| 100,000 | 3, 1 | By key range | 15, 52 | 31 | 25 to 26 | 78 |
| 100,000 | 3, 4 | Anywhere | 12, 42 | 25 | 11 to 13 | 44 |
| 400,000 | 3, 4 | Anywhere | 22, 350 | 43 | 18 to 32 | 75 |
| **400,000** | 3, 4 | By key range | 34, 160 | 15 | 35 to 37 | 94 |
| **400,000** | 3, 4 | By key range, gathered | 18, 96 | 14 | 38 to 42 | 78 |
| 100,000 | 30, 2 | By key range | 1,294, 4,784 | 25 | 50 | 100 |

The floor of 400,000 at 35 ms is missed, and no run reached 35 ms at any rate. In the last row, 112 reads timed out.

## Routing by key range costs packets

We had not expected routing to matter here. The store has 2.5 GB and a listener's pool a little less, so routing was on. Without it, a client keeps the reads of 2 ms on one
connection. With it, they scatter over twenty or 24 owners, and each travels nearly alone. So a listener's load follows the number of client threads more than the number of reads:
the same twenty that answered 600,000 reads/s from twelve threads were swamped by 100,000 from sixty. Their nodes then had 0.28 of a core, and the tunnels and the host had the rest.

"Anywhere" sets `--max-listeners` below the number of owners, which turns routing off in the client. At 3,000,000 reads/s on 464 listeners, in the order run:

| Reads go | Read p50, p99 | Write p99 | Bare p99 | The median listener, % busy | A listener's TCP segments in; reads from disk, a second |
|---|---|---|---|---|---|
| By key range | 37, 166 | 58 | 46 to 61 | 80 | 7,335; 187 |
| By key range, gathered | 30, 108 | 40 | 27 to 29 | 68 | |
| Anywhere | 19, 63 | 31 | 19 to 22 | 64 | 4,115; 2,081 |
| By key range | 37, 147 | 75 | 33 to 38 | 82 | 7,507; 76 |
| By key range, gathered | 25, 80 | 43 | 22 to 28 | 67 | 5,674; 48 |
| Anywhere, with a change of leader | 23, 72 | 119 | 28 to 34 | 57 | |

The segments include the tunnel's own, and the feed's. On these machines a read from disk is much cheaper than a packet.

| Option | Verdict |
|---|---|
| **A routed read waits for others, by a third of what its listener's mean latency exceeds 8 ms, up to 6 ms** | Kept. It took 35 to 45% off the p99 in each of four pairs, and lowered the median too. The fourth pair, on 32 listeners at 150,000 reads/s, gave 76 and 43. A fifth run, during a fill, gave 139 and has no partner |
| The same from a lower latency | Not tried. Two-core listeners answer in about 7 ms, and their callers would pay for it |
| No routing while a listener's pool holds most of the store | Best here. [Each client now weighs the two](routing-by-key-range.md#when-routing-pays), which has run only on [larger ones](twenty-listeners.md#small-listeners) |

A read waits only while eight or more are in flight to its listener. So the change should do little for many slow clients, as in the swamped run, though we did not repeat that run with it.
It also makes a busy client wait up to 6 ms for listeners that are merely far away. We have not measured that case.

## The leader

Thirty generators sent 100,000 reads/s for 45 s, and the same voter led.

| | Twenty listeners | 464 | Ratio; floor 1.5 |
|---|---|---|---|
| MB/s sent to other nodes | 10.16 | 10.33 | 1.02 |
| Cores | 1.35 | 1.64 | 1.21 |
| Write p99 | 24.6 | 36.4 | 1.48 |

The first column is the run that swamped the listeners. A compaction took about 0.4 cores in the second, and none in the first.
The write p99 is barely within its floor, and only at this load: at 3,000,000 reads/s it was 31 to 119. The leader's bytes and cores hardly moved then, but the host kept 25 to 35% of its machine
in the two slow runs that we looked at. Once, a leader that took 46 ms to reach a majority handed over by itself.

## The fill

All 430 started empty in the same second, under 20,000 writes/s and 10,000 reads/s. The first was ready after 67 s, half after 96, nine in ten after 116, and **the last after 163**.
The floor is 240 and the goal 90. Meanwhile no request failed, the read p99 was 69 and the write p99 34. The first twenty had taken about 104 s from the voters, without traffic.

**The large relays did not stay on top.** All fourteen were children of voters before the crowd came. When it had filled, seven still were, with 24 children each, and one had 18 children below a one-core listener.
The other six had no children. A subtree takes the place of one less than half its size, whatever the machines, so a small listener with two children can displace a large one that has none yet. So 114 listeners were at the third level, though
the second had room for nearly all. We therefore cannot say what such relays gain.

## The ramp

| Reads/s | Reads go | Read p50, p99, p99.9, max | The median second's p99 | Write p99 | Bare p99 | The median listener, % busy |
|---|---|---|---|---|---|---|
| 100,000 | By key range | 18, 63, 88, 340 | 59 | 36 | 45 to 48 | 54 |
| 1,000,000 | By key range | 29, 98, 151, 410 | 81 | 66 | 30 to 51 | 69 |
| 3,000,000 | By key range | 37, 166, 289, 823 | 119 | 58 | 46 to 61 | 80 |
| 3,000,000 | Anywhere | 19, 63, 102, 247 | 44 | 31 | 19 to 22 | 64 |
| 5,000,000 | Anywhere | 27, 182, 317, 868 | 63 | 47 | 23 to 25 | 70 |
| 7,000,000 | Anywhere | 31, 251, 455, 1,221 | 69 | 46 | 24 to 27 | 76 |
| 10,000,000 | Anywhere | 42, 688, 1,180, 2,359 | 95 | 107 | 28 to 45 | 88 |

No request failed. From 5,000,000, the p99 is far above the median second's, which points to the doubled second. Ledgerview's lag had a p99 of 98 to 489.
From 1,000,000, each generator had four I/O threads of 24 listeners each. Between 26 and 31 listeners got no reads, which is about the number that discovery spares for feeding other relays.

A one-core listener was half busy with almost no reads. Even at 100,000 reads/s, a read waited 16 ms for its check. So the goal of 40 ms is out of reach on these machines at any rate.

## Faults

The load was 3,000,000 reads/s for 110 s, routed and not gathered. Each fault stayed until second 95. **No request failed.**

| Second | Fault | Slowest read; write | The median second's read p99 |
|---|---|---|---|
| 0 to 14 | None | 477; 131 | 111 |
| 22 | 46 listeners killed, of which 21 fed 62 children | **791**; 113 | 200 |
| 50 | 46 more paused, of which 15 fed 27 | 1,278; 148 | 218 |
| 80 | The leader killed | 815; 381 | 188 |
| 95 | All resumed or restarted, and the rate doubled at 105 | 2,056; 155 | 185 |

The floor for the killed tenth is 2 s, and the goal 0.5. The paused listeners were ready 3 to 10 s after they resumed. The killed ones took 20 to 54 s to start and catch up.
Over the whole run the read p99 was 295, and Ledgerview's lag had a p99 of 1.46 s, which misses its limit of 1 s.

`faults watch` recorded 367,084 operations through all of this, on the voters and 24 listeners drawn at random. Every promise that it checked held, and the longest gap in its writes was 306 ms.
It had no access to Ledgerview's database, so it checked only the change stream. The same faults on 32 listeners at 150,000 reads/s, gathered, gave a slowest read of 360 ms, and that history passed too.

## Why a restart took 54 s

The 46 killed listeners were ready after 20 to 54 s, with a median of 35. The two that we examined copied no checkpoint and had a parent within 10 s. After that their one core was idle for about 1% of the time at most.

| Seconds | The median listener | The slowest |
|---|---|---|
| Until it listened | 8 | 8 |
| CPU of the compilers | 10.2 | 13.6 |
| CPU of applying | 7.1 | 12.3 |
| CPU of the merge threads | 3.9 | 9.2 |
| CPU of the collector, nearly all at the start in the slowest | 2.8 | 2.8 |

So the usual 35 s is a cold JVM replaying 73 s of writes, and a third of it is compiling. The slowest had the same keys at 30 s as the median one, within a second or two of replay. Then its `merge_backlog_ratio` stayed at 1
for 20 s, in which it applied a sixth as fast as the other, and the applying thread's CPU kept rising. That fits a long merge: a store does one job at a time, so no flush can start, and the writer helps with the merge instead.
The logs do not name the job. Nothing was changed. Letting a flush interrupt a merge should cut the tail, and holding back the optimising compiler the median.

## What to fix next

1. Many slow clients swamp small listeners through routing, and the overload is not shed: the median read took 1.3 s at 100,000 reads/s. Clients should no longer route at this size, but still do where listeners cache little.
2. The write p99 is over 25 ms in every run on 500 machines.
3. The tree did not keep large machines at its top. [It does now](relay-tree.md#wide-listeners-at-the-top), in the model.
4. A restarted one-core listener takes up to 54 s to serve after 73 s away.
5. Ledgerview's lag passes 1 s while listeners fail or are swamped. We did not trace it.
