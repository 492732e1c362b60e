# One tick for checks and entries

## Problem

At 20,000 writes/s, a listener's `core` and `apply` threads took a quarter to a third of a core before it answered any read. Applying was only a third of that.
The rest went on waking: for the first read of every check, for each reply, for each entry, for the news of its commit, and twice more to hand it to `apply` and back.
On a quick network nearly every batch of reads finds no check in flight, so it starts one at once.

The floor is about 3% of a core for applying (1.5 µs a write), and two wake-ups and two packets a check, which take about 90 µs here. At 500 checks a second that is 7.5% in all.

## Method

One voter and a generator shared two cores, and a listener had two others, on a 32-core virtual machine that other work kept 60% busy. The run had TLS, a million keys,
30,000 reads/s and 20,000 writes/s. A scratch build changed the setting every 3 s. Each row is the median of 7 or 8 seconds in four turns, with the quartiles.

## Each change

| Setting | `core` and `apply`, % of a core | Checks/s | Read p50, ms | The voter's `core` and `apply` |
|---|---|---|---|---|
| As before | 25.8 (23.2 to 29.0) | 1,010 | 2.5 | 21.3 |
| Light entries applied on `core`, alone | 23.5 (23.1 to 25.5) | 1,030 | 2.3 | 20.4 |
| A tick of 2 ms, alone | 21.5 (20.3 to 23.9) | 460 | 3.1 | 17.3 |
| The tick, asking the parent, which sends entries only with its answers | 18.4 (16.9 to 18.9) | 475 | 3.1 | 16.2 |
| **That, and light entries on `core`** | **16.5** (15.7 to 16.9) | 465 | 3.1 | 17.0 |
| The same with a tick of 4 ms | 12.6 (12.5 to 13.4) | 245 | 5.4 | 15.1 |

With five voters, a listener that asks them itself sends three probes and wakes for three replies, so asking the parent should save more than it did here.

## When it is used

The tick adds 0.6 ms to the median read, so three conditions guard it. [Runs on an idle machine](bursts.md) later changed its length and thresholds.

- **The listener's cores are over 65% busy,** not counting merges. It ends below 50%. We first chose 45% and 30%, so that a doubled second would fit.
  Reads then became cheaper, and a listener at 45% had room to spare, yet one burst would have turned the tick on for good. The new thresholds are a judgement, and were not timed.
  The load used to be that of the whole machine, which says nothing about a process that is pinned to two of 32 cores.
- **Callers overlap.** A lone caller never sends a read during a check. After 32 checks with no such read, the tick ends whatever the load.
- **The parent is asked only if it is within 1 ms.** Further away, the added round trip costs reads more than the tick itself.

The wish for held entries rides in each check and lapses by itself. The older field in the subscription could not be reused: a parent of 0.3.0 reads it once,
and would have held entries back for good. Below format level 3 the listener still ticks, and entries come as before.

A change of route used to start a check at once. A lone caller's next read would have overlapped that check, and so restarted the tick that had just ended.
Below the same parent the checks in flight are still answered, so none is started now.

## What lost

| Tried | Result |
|---|---|
| A tick of 4 ms | It saves 4 more points, and adds 2.3 ms to the median, which a p99 of 10 ms cannot afford |
| Reads do not wake `core` during a gap, and it looks for them when the gap ends | 17.4% against 17.7, over 14 and 15 seconds. We had expected 1.2 points. The wake-up mostly comes from a thread on the same core, where it is cheap. The commit "Let reads wake the core thread during a gap, as before" removed it |
| On one core, the replica runs on the request loop | Two one-core listeners ran side by side for 40 s, with checks 5 ms apart. At 30,000 reads/s each, their threads took 29.2% of the core with one thread and with two. A read spent 3.4 ms in the first and 3.7 in the second. That is too little for making a relay's pings and its children's checks wait behind its own reads. The commit "Give a one-core listener its core thread again" removed it |
| Applying on a voter's `core` | Not built. RocksDB's writer may wait, and every listener's checks pass through that thread |

## What is left

Shares of the `core` thread's 17%, by async-profiler:

| The write buffer; of that, keeping keys in order | Decoding; of that, LZ4 | Sessions | Other applying | Receiving | Sending | Sleeping | The rest of the poll |
|---|---|---|---|---|---|---|---|
| 28%; 20 | 8%; 2 | 3% | 5% | 20% | 11% | 8% | 17% |

We had meant to decode entries without making an object for each row. Decoding and sessions together are under two points of a core, so that could gain one at most, and we left it.
