# Where a write waits when the leader changes

On [separate machines](twenty-listeners.md#the-leader-fails), writes took up to 1.2 s when the leader failed, though an election takes 0.33 s. The floor is 0.6 s.

## The trace

Three voters and a generator shared four cores, with TLS, 10,000 writes/s, and a round trip of about 2 ms through `testing/spark/delay.py`. A scratch build of the client counted its replies in each 10 ms.
Each run stopped the leader cleanly and restarted it, paused the next, and killed the third. After one pause:

| ms | Event |
|---|---|
| 338 | A successor is elected. |
| 342 | The client knows it, and sends its backlog. |
| 382 to 452 | The successor refuses the oldest 2,171 writes, because it has not yet applied its log. It accepts the later ones. |
| 592 to 612 | Those are answered. Having been refused, the client has sent nothing meanwhile. |
| 762 to 882 | The oldest writes are answered at last. |

So finding the leader costs little. The refusal costs a back-off, a trial write and a second sending of the backlog, all on code that is not yet compiled.

## The decision

`EarlyWrites` holds writes from the election until the leader can decide them, for at most 0.5 s in a term. No timer of Raft or of the client changed. The slowest write in each of three runs, in ms:

| The leader is | Refusing | Holding |
|---|---|---|
| Stopped cleanly | 430, 678, 665 | 321, 226, 519 |
| Paused | 825, 748, 865 | 623, 638, 643 |
| Killed | 632, 346, 321 | 250, 184, 438 |

The price is that a caller whose time runs out during the hold gets an unknown outcome, where it used to get a refusal.

Two other designs were rejected on paper:

- **Holding them in the `WriteInbox`** needs less code, but is unsafe. `HistoryGuard` would have judged them by a log that was not yet applied.
- **No back-off in the client** would make the successor parse and refuse each backlog many times, just when it is slowest.

## What a new leader did first

We profiled a follower for two seconds around the pause of its leader, at 12,000 writes/s over 40,000 buckets, on four cores of a very busy machine. We had expected an empty row cache to matter most. Two jobs that no write needs came first.

| ms of processor time, one run each | Before | After |
|---|---|---|
| Replaying the journal of buckets' totals, on `decide` before its first decision | 134 | None there; 110 to 140 on another thread |
| Looking for buckets that an old release left uncounted | 210 to 300 | 113 |
| Sorting and writing out the store's whole buffer, because that search opened 156 cursors | 140 to 300 | None |

**[The journal, read later](inherited-totals-later.patch).** An ordinary write only adds to its bucket's totals, so it need not know them. Another thread reads the journal, and the result is added to the accounts.
A quota, or a change to a bucket's own rows, needs the totals at once, and then `decide` reads the journal itself.
Having followers keep the totals current was rejected on paper: it would add about 0.15 µs to every write on every voter, to save this once.

**[The search, with two cursors](survey-with-two-cursors.patch),** takes two steps, where it makes a lookup for each bucket.

**Neither shortened the wait, and both were taken out again.** These are the slowest writes after a pause, in ms, with three voters and the generator on the same cores.

| | Neither | The journal | The search | Both |
|---|---|---|---|---|
| Four cores of a very busy machine, in turns; 10,000 writes/s | 913, 922 | | | 1,155, 1,393 |
| The same, but "neither" is an hour's older build | 971, 950, 1,016 | | | 1,171, 1,221, 1,065 |
| Eight cores each, side by side; 20,000 writes/s. The host kept about 14% | 1,065, 1,188, 893 | 995, 1,081, 1,171 | 909, 1,098, 1,057 | 946, 1,147, 1,114 |

We do not know why they lost on four cores. Our mistake was to trust a profile's savings before timing the wait itself.
The compilers took more than all of these jobs together, so the request loop's side of a write should be rehearsed next. A bucket's first write also reads five rows, in two rounds.

## It is no regression

On [busy hosts](twenty-listeners-in-three-zones.md#the-leader-and-its-zone), writes waited up to 2.6 s for a first-time leader, where 0.4.0 had taken 0.73. `testing/bench/failover.py` ran 0.5.0 and the build before 0.6.0 alternately, three times each, on an idle machine.
Each had its own client and trained caches, with TLS, five voters of four cores, 3 million keys, 40,000 reads/s and 20,000 writes/s. Every successor led for the first time, and no write failed. Times are in ms.

| | 0.5.0 | Now |
|---|---|---|
| The slowest write after a pause | 819, 811, 844, 672, 705, 635 | 831, 795, 741, 680, 721, 684 |
| After a kill | 354, 332, 350 | 352, 420, 319 |
| The slowest read after a pause; after a kill | 324 to 348; 97, 79, 56 | 326 to 362; 230, 79, 58 |
| The successor's optimizing compiler, in the 1.3 s after a pause | 1,310 to 1,538 | 1,009 to 1,255 |

So the builds are alike, and **both miss the floor of 0.6 s after a pause.** We did not run 0.4.0.

In those 1.3 s, the successor also spent 360 to 590 ms searching for uncounted buckets, 340 to 580 reading old records, 340 to 470 deciding, and about 300 each on its request loops and its core thread.
That is about three cores for the second in which it leads, so a host that keeps two fifths of them probably explains the 2.6 s. The search and the compiler already have a low priority, which a host does not see.

We changed nothing. Starting the search some seconds later is the obvious next try. But the patches above also saved processor time and lost, and we had no idle machine left to time it on.

## What remains

**A pause still misses the floor.** The election takes 0.33 s, and a first-time leader 0.3 s for the backlog. We did not shorten [the election's timeout](failover.md), and did not run a cut or separate machines.

**A handover's reads are no better.** The read p99 of its second was 152, 171 and 181 ms before, and 162, 109 and 268 after, against 11 to 21 in the second before. These reads went to followers on the same full cores.
The successor was elected within 42 ms, but confirms no read until it has committed an entry. We did not trace the reads further.
