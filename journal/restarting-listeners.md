# What a listener's restart costs

## Problem

After twenty listeners were killed and started 10 s later, half served after 11 s. The floor is 6 s, with no failed read and Ledgerview within 1 s. A one-core listener [took up to a minute](bugs/restarted-small-listener-is-slow-to-serve.md).

**On one machine, no read fails and Ledgerview keeps its limit. Half of the listeners serve after about 6.2 s, which misses the floor, and is no better than before these changes.**

## Where the time goes

We killed a two-core listener under 20,000 writes/s, and started copies of its folder against an idle voter, so that every start replayed the same log. Times are of a shared machine.

| Step | Seconds | |
|---|---|---|
| The script, the JVM and the command line | 1.0 | |
| TLS contexts and the revocations' signature | 0.7 | Training had no TLS |
| Checking the log | 0.45 | For 190 MB. A full log has 512 MiB |
| Replay | 3.9 | Half of it keeps the write buffer in order. The rest is flat |
| In all | 6.6 | 12.5 s of processor, of which the optimizing compiler took 4.0 and the quick one 1.5 |

So both cores are full, and doing steps side by side would gain nothing. Most of the replay is not what the listener missed. It is its write buffer, which holds up to 75 s of such writes.

## Options

Each line is one start of that folder, unless it gives more.

| | Two cores: listens; ready | One core: ready | Verdict |
|---|---|---|---|
| Untrained | 3.5; 7.8 | | |
| Trained, as before | 2.7; 6.6, in four | 13.6, 15.0 | |
| One round of key derivation for Netty's keystore in memory, where it had 10,000 | 0.2 s less | | Kept |
| And training with TLS | 2.6; 6.6, in two | 14.0, 13.8 | Kept. The main thread takes 0.2 s less, which we had put at 0.7 |
| No optimizing compiler | 2.2; 6.8 | 10.3 | Reads would stay slow |
| That compiler at a niceness of 4; **7**; 19 | | 12.2; **11.3**; 10.1 | 7 is kept on one core. It got that after a minute anyway, and no thread can regain its priority |
| Less inlining; ten times the thresholds | | 13.2; 13.1 | Too little for slower reads |
| Not replaying the trained profiles | 2.7; 6.7 | 11.9 | Reads need them later |

**Smaller buffers lost.** A third of the size would save about 1.5 s of a usual restart. But with 20 million keys, `MergeCost` then took 8.3 µs and 711 bytes for each write, against 5.8 and 483.
That is a twentieth of a core at all times, for a gain only after a crash. A listener that is stopped flushes first.

## Serving too early

A listener used to serve as soon as it was within its lag limit of 2 s. Its first reads then waited for that backlog, and took the processor from it. Now it waits until it applies a check's entry within 100 ms of the answer, or for at most 5 s.
Distance does not count, since only the time after the answer does. Voters are unchanged.

One core, a heap of 512 MiB, 25 s away under 20,000 writes/s and 4,000 reads/s, once each:

| | Ready after | Of that: compiler; apply; merges | Read p99 in the second that it took over; 2 s later |
|---|---|---|---|
| Before, untrained | 30.9 s | 8.5; 6.3; 2.5 | 360; 101 ms |
| Both changes, untrained | 28.5 s | 3.3; 8.2; 3.8 | 188; 33 ms |

The two runs replayed different amounts, so they say less than the table above. **A one-core listener still takes about as long to return as it was away.**

## Callers that retry at once

A listener that refuses every read can be [kept busy refusing](lone-requests.md#what-to-try-next). Once it has been out of service for 2 s, each loop now refuses 500 calls a second at once, and holds further ones for 0.5 s.
Two one-core listeners, one of each build, were paused together for 15 s of 15,000 writes/s, while `wrk` asked each on 256 connections. Three times, on a busy machine:

| | Ready again after, s | The loop's processor time until then, s |
|---|---|---|
| Before | 5.1, 4.1, 4.0 | 1.7, 1.4, 1.3 |
| After | 3.1, 2.7, 2.0 | 0.3, 0.1, 0.1 |

**It does nothing for a restart with credentials,** which was our first test of it. Such a node refuses callers earlier, since it cannot yet judge their credentials. The same callers make its replay 70% longer.

## The whole outage

`testing/bench/restart.py` ran three four-core voters, six two-core listeners and Ledgerview on an idle machine, with TLS, 3 million keys, 20,000 writes/s and 60,000 reads/s.
That is 7,500 reads for each core of the followers, as 250,000 are on Tessellate's cluster. Both builds were trained, and ran alternately. Both had the client's and Ledgerview's earlier fixes.

| | Before | After |
|---|---|---|
| Failed reads | 0, 0, 0 | 0, 0, 0 |
| The median listener listens after, s | 2.6, 2.5, 2.6 | 2.2, 2.2, 2.1 |
| It is ready after, s | 7.2, 5.9, 6.3 | 6.6, 6.2, 6.0 |
| Read p99 in the worst second after the kill, ms | 1,237, 1,171, 1,004 | 987, 831, 942 |
| The same in a doubled second at the followers | 379, 479, 463 | 212, 177, 289 |
| Ledgerview's lag p99, ms | 293, 206, 221 | 228, 272, 206 |
| Write p99, ms | 16, 14, 15 | 14, 15, 13 |

Training now stops its listener early, so that the voter's profile has reads. We credit that with the two read rows, but did not time it alone. No answer was wrong, and the totals were exact.

## The surge is still not measured

`surge.py` needs idle cores, and had none. On a busy machine, a listener that got 0.66 of a core was offered 300,000 reads/s for 30 s, beside 5,000 writes/s. It answered 240,000, none failed afterwards, and its p99 was normal after 1 s.
The build before these changes answered 200,000 on 0.60, so the compiler's lower priority did no harm there. That offer was near the peak, and not four times it.
With a sixth of a core, a newly started listener answered under 2,000 of 45,000 reads a second, in both of two runs. We did not trace that, or try it on the earlier build.

## What to try next

- Followers answer half of their reads in the first second, and need three to catch up. Made-up reads would compile that path beforehand, as made-up writes do the leader's.
- Only less replay can halve a restart. Writing each 10 s of the buffer as a run that only a restart reads would cost about a tenth more writes to the disk.
