# The figures of release 0.6.0

**Problem.** Half of [the manual's figures](../docs/reference/performance.md) were still of 0.4.0, and [the only runs of table B](table-b-before-0.6.0.md) could not tell whether this release had slowed down.

Every run is below, in order. Unless a section says otherwise, it ran on one of two fresh 32-core AMD EPYC virtual machines with 128 GiB, where the builds took turns. 0.5.0 is `d8d6d1de`.
*Stolen* is the share of processor time that the host gave to other tenants. Times are in ms unless marked.

## Latency against load, with the data in memory

    UP_OPTIONS='--log-retention 512MiB' testing/bench/tables.py DIR steps:400000:600000:800000 --build BUILD

The new build is `7bdc70d98`. Five voters, three two-core listeners and Ledgerview held 20 million keys, without TLS. Each step was timed for 30 s beside 20,000 writes/s, and includes one second at twice the rate.
No request failed, and no answer was wrong.

| Round, build | Reads/s | Stolen | Read p50 | p99 | p99.9 | Slowest | Write p99 | Ledgerview's lag p99 | Cores: busiest listener; generator |
|---|---|---|---|---|---|---|---|---|---|
| 1, 0.5.0 | 400,000 | 9.8% | 5.2 | 57.9 | 87.6 | 151 | 60.7 | 254 | 0.98; 3.42 |
| | 600,000 | 8.1% | 2.8 | 32.3 | 54.8 | 95.7 | 34.0 | 444 | 1.03; 4.72 |
| | 800,000 | 20.9% | 11.8 | 395 | 508 | 618 | 58.4 | 258 | 1.33; 6.03 |
| 1, 0.6.0 | 400,000 | 15.0% | 6.7 | 26.6 | 45.1 | 101 | 37.4 | 141 | 0.97; 3.26 |
| | 600,000 | 11.5% | 3.0 | 19.3 | 36.1 | 75.8 | 25.1 | 104 | 1.13; 4.80 |
| | 800,000 | 26.5% | 8.0 | 182 | 272 | 350 | 35.1 | 123 | 1.34; 5.98 |
| 2, 0.5.0 | 400,000 | 0.0% | 2.1 | 5.8 | 9.7 | 19.7 | 12.8 | 73 | 0.77; 2.87 |
| | 600,000 | 0.0% | 2.2 | 5.4 | 9.5 | 18.8 | 12.6 | 228 | 1.02; 4.25 |
| | 800,000 | 0.1% | 2.4 | 58.1 | 102 | 179 | 15.1 | 528 | 1.25; 6.00 |
| 2, 0.6.0 | 400,000 | 0.0% | 2.1 | 5.8 | 10.7 | 29.4 | 14.2 | 64 | 0.79; 3.07 |
| | 600,000 | 0.0% | 2.3 | 6.3 | 11.1 | 24.3 | 14.5 | 73 | 1.00; 4.59 |
| | 800,000 | 0.0% | 2.3 | 45.6 | 82.4 | 133 | 13.8 | 64 | 1.24; 5.93 |
| 3, 0.5.0 | 400,000 | 0.0% | 2.0 | 5.1 | 8.5 | 27.8 | 12.5 | 93 | 0.77; 2.92 |
| | 600,000 | 0.0% | 2.3 | 5.6 | 8.8 | 17.2 | 16.0 | 104 | 1.10; 4.57 |
| | 800,000 | 0.1% | 2.4 | 13.0 | 31.5 | 55.3 | 14.3 | 500 | 1.23; 5.85 |
| 3, 0.6.0 | 400,000 | 0.0% | 2.2 | 6.1 | 11.5 | 33.8 | 13.7 | 63 | 0.82; 3.09 |
| | 600,000 | 0.0% | 2.3 | 5.6 | 8.7 | 24.8 | 14.0 | 73 | 1.13; 4.54 |
| | 800,000 | 0.0% | 2.3 | 7.3 | 22.9 | 48.4 | 14.3 | 73 | 1.24; 5.94 |

**We had feared a regression, and there is none.** The builds use the same processor time for the same load, and both hold 600,000 on a calm host. **The floor of 800,000 in three runs is missed:** 0.6.0 held it once, and 0.5.0 never.
At that rate the median stays at 2.3 ms and the busiest listener averages 1.24 of its two cores. So we infer that the doubled second, at 1.6 million, is at the edge of what six cores or the generator can do. We did not trace which.

**Ledgerview's lag no longer grows with the reads.** On a calm host it was 63 to 73 ms, against 73 to 528. That meets the floor of 75, though not while the host keeps a tenth of the time.
No step was run above 800,000, since that one already missed.

## Beside SOFAJRaft

    testing/bench/tables.py DIR peer

The build is `7a59e654a`, on the second machine, with steps of 3 s. It took turns with the peer, and 0.5.0 did not run. **Only the second pair is both whole and valid.**
In the first, our script's output was cut off by another part's stack trace. In the third, the host kept so much time that neither system held any rate.

| | 1: ours | Peer | **2: ours** | **Peer** | 3: ours | Peer | Ratio in 2 | Floor |
|---|---|---|---|---|---|---|---|---|
| Stolen | Under 0.1% | | 0.0% | | 15.3% | | | |
| Reads/s within 10 ms | Lost | 243k | 1,821k | 450k | 0 | 0 | | |
| Within 12 ms | Lost | 243k | 1,821k | 600k | 0 | 0 | 3.0 | 4: **missed** |
| Peak reads/s | Lost | 1,619k | 2,431k | 2,002k | 343k | 770k | 1.2 | |
| Reads per replica CPU-second | Lost | 295k | 770k | 369k | 83k | 158k | 2.08 | 2: met |
| Peak writes/s | Lost | 167k | 324k | 203k | 60k | 75k | 1.6 | 2: **missed** |
| Gap in writes when the leader is killed | Lost | 1,820 | 92 | 1,471 | 260 | 1,717 | 0.06 | 0.1: met |
| Gap in reads | 86 | 1,816 | 64 | 1,473 | 171 | 1,747 | 0.04 | |
| Wrong or stale answers | 0 | 0 | 0 | 0 | 0 | 0 | | |

[0.4.0](one-machine-at-the-release.md#beside-sofajraft) had 2,193k to 2,484k reads and 356k to 434k writes on another day, when the peer did about as well as here. **So both may have fallen by a fifth since 0.4.0.** One run cannot settle that, or say in which release.
We tried the two releases on four shared cores, and stopped: with a short warm-up there, 0.5.0 reached only 37,000 writes/s, which says nothing about this peak.

## The surge

    QUARRY=BUILD/quarry-meta testing/bench/surge.py DIR --keys 2000000 --reads 280000 --threads 10 \
      --voter-cores 0-3 --listener-cores 4 --ledgerview-cores 5 --generator-cores 6-13,17-22

**Why three earlier attempts found no peak.** The generator chooses its I/O threads by `--reads`, which in this workload is a sixth of the surge. So it offered 450,000 reads/s through the threads for 75,000, and the search took its limit for the listener's.
`surge.py` now sets the threads, and the listener's core is full at the peak. It also gives the listener one core, since four times the peak of two is more than one machine can offer.

These ran on the second machine with `7a59e654a`, while the parts in the next sections used its other cores. Only the first run of 0.6.0 searched for the peak, and the others reused its 513,000.

| Round, build | Stolen | The search: thousands offered → answered | Answers/s in a 30 s surge; against the peak | p99 before | Each second's p99 afterwards | Failed afterwards |
|---|---|---|---|---|---|---|
| 1, 0.5.0 | 0% | 280 → 280, 420 → 420, 630 → 383 | Cut off by our limit of 210 s | | | |
| 1, 0.6.0 | 0% | 280 → 280, 420 → 394, 630 → 513 | 586,000 of 2,054,000; 1.14 | 28 | Failures, then 13 to 20 | 6,125 |
| 2, 0.5.0 | 0% | 280 → 280, 420 → 420, 630 → 618, 945 → 579 | Cut off likewise | | | |
| 2, 0.6.0 | 0% | | 424,000; 0.83 | 157 | Failures, then 178 to 210 for 4 s, then 17 to 34 | 15,691 |
| 3, 0.5.0 | 12.5% | 280 → 280, 420 → 183 | 65,000 of 1,119,000; 0.23 | Failures | Failures throughout | 1,259,480 |
| 3, 0.6.0 | 11.7% | | 35,000; 0.07 | Failures | Failures throughout | 3,749,372 |

- **On a calm host the listener kept over 0.8 of its peak, which is the floor.** But the peak itself is uncertain: against the 586,000 that the first surge reached, the second is 0.72.
- **The p99 was back at its earlier level after 1 s, but that level was over 10 ms.** The calm rate is two thirds of the peak, which is too much for one core. The second run had no search to warm it, which may explain its 157 ms.
- In the third round both builds failed reads even before the surge, so it says nothing about surges. The two builds cannot be compared from these runs.

## Following the writes

`testing/bench/tables.py DIR following --build BUILD` ran beside each surge, on cores of its own. It counts all of a one-core listener but its request loops and compiler, at 20,000 writes/s and 4 million keys.

| Share of a core | Round 1 | 2 | 3 |
|---|---|---|---|
| 0.5.0 | 14.7% | 13.7% | 14.3% |
| 0.6.0 | 15.7% | 12.7% | Void: with 7.8% stolen, it got 6,111 writes/s and 674,312 requests failed. It took 14.9% |

The builds do not differ, and **the floor of 12% is missed.** [The profile](table-b-before-0.6.0.md#what-following-costs) says what would have to change. No answer was wrong.

## A lone native stat

A generator in C kept one stat in flight on each of 2,048 TLS connections, flat out, with 2 million keys in memory and 2,000 writes/s. It was `s3-load.c` with native reads added, and is not in the repository.
A two-core listener of `7a59e654a` took quarter-second turns with a bare OpenSSL server on the same cores, for about 2 s each in a round. Nothing was stolen, and no answer was wrong.

| | Round 1 | 2 | 3 |
|---|---|---|---|
| The listener: µs a read; reads/s | 21.4; 93,000 | 21.8; 91,000 | 18.9; 106,000 |
| The bare server | 13.8; 137,000 | 14.5; 133,000 | 13.5; 145,000 |
| Ratio | 1.55 | 1.51 | 1.40 |

That meets the floor of 1.7, and misses the goal of 1.3.

## Hadoop, on a busy machine

`testing/spark/benchmark` ran `a950b5106` on **four cores of a shared machine** at a load of 20 to 80, for the reason in the next section. A TCP handshake took 1.55 ms. Both file systems gave the same answers.

| Seconds: median of three turns (range) | Stock S3A | The connector | Times as fast | Floor |
|---|---|---|---|---|
| Plan | 21.4 (20.4 to 21.7) | 7.60 (7.31 to 8.23) | 2.8 | 3: **missed** |
| `du` in partitions | 16.3 (13.7 to 21.5) | 0.254 (0.139 to 0.281) | 64 | 100: **missed** |
| Glob | 19.7 (18.0 to 22.2) | 0.617 (0.600 to 0.808) | 32 | 50: **missed** |

0.4.0's connector took 0.084 s for that `du` and 0.206 for the glob, on ten idle cores. To tell the machine from the code, we ran each release's connector alone, with its own cluster on the same four cores, once each for 15 turns.

| Seconds: median (range) | 0.5.0 | 0.6.0 |
|---|---|---|
| `du` | 0.126 (0.104 to 0.278) | 0.142 (0.102 to 0.285) |
| Glob | 0.389 (0.230 to 0.988) | 0.418 (0.240 to 0.801) |

The ranges are alike, so the machine is the likelier cause of the misses.

## What failed, and what was not run

- **We did not install HAProxy on the second machine.** So two runs of `testing/spark/benchmark` failed at their first call through the proxy, and three of `s3.sh number` answered no read. Rehearsals had passed on a machine that had it.
  They did show that the script's 44 writers can offer 20,000 writes/s.
- Several parts shared one short piece of output, so one part's failure cost another's figures. Give each part its own.
- There was no time left on an idle machine for ten minutes at 600,000 reads/s, [the baseline](baseline.md), a listener's fill, or the disk pages of routed S3 reads.
  The baseline's code has not changed since it [missed 50,000 reads/s in three runs](one-machine-at-the-release.md#the-number-and-engines) of this same set-up.
