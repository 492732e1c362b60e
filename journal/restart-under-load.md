# Restarting listeners under load

Listeners no longer work this way: see [their own store](listener-store.md).

## Problem

Three listeners restarted with 50 million keys, got 100,000 reads/s at once and 300,000 a minute later, and failed
millions of reads. [We had guessed](one-machine-speed.md#a-restart-under-load) that readers of RocksDB starve the thread
that fills [the copy in memory](reads-from-memory.md).

## Method

One voter and two listeners on two cores each, 50 million keys, and the mix with 20,000 writes/s. Both listeners were
killed with SIGKILL two seconds into a run and started at once. The generator was changed to read only from listeners. In a
first attempt it fell back on the lone voter, whose overload then kept the listeners from catching up.

Other work shared the machine and its host, and its speed changed by a factor of two within minutes. So later runs were
**paired**: each listener ran a different version, with a generator of its own, which held 131,072 reads at most. With
the usual 524,288, a queued read was ten seconds old before it was sent, so nearly all timed out whatever the listener did.
One listener's cores were a tenth slower than the other's. Each figure is from one run. "Before" is `af7a86a`, and "now" `6a1e172`.
None of the answers was wrong.

## The cause

The guess was right, and there was a second cause. Fifteen seconds after the start, at 75,000 reads/s a listener:

| Threads | % of a core |
|---|---|
| 28 readers of RocksDB | 102 |
| Request loops | 39 |
| The fill | 19 |
| Checks and the apply step | 18 |
| The optimizing compiler, which was runnable all the time | 6 |

The fill needs 33 s of CPU, and up to 55 when the host is slow. The compiler needs about 15, and at its low priority it
does not get them, so everything else runs as slow code meanwhile. The copy was whole after 108 s, once the load had ended.

Three quarters of the fill is RocksDB's iterator, at about 0.5 µs a row: reading and decompressing blocks 17%, merging
and stepping 34%, and the four JNI calls a row some 20%. Building pages is 17%. The Java binding has no call that
returns many rows, so the fill can be spread over cores, but not made much cheaper.

## What we chose

- **Every core fills**, up to four. The keys are cut into 32 ranges at the ends of table files, and each thread takes the
  first range that no other is reading. An idle listener's copy was whole after 19.6 s, against 33.6 s beside it.
- **Reads use what is there.** A view carries the ranges that were missing at its generation. A key within one goes to the
  caches and the store as before, and a cursor hands over to the store's where one begins. A first version ignored the caches
  once there was any copy, and so sent hot keys to the store.
- **The compiler keeps its priority** until the first copy is whole. At 33,000 reads/s a listener, the copy took 55 s
  with that and 74 s without, and the backlog from the restart lasted 17 s and 30 s (not paired).
- **A listener is not ready until then**, though it answers. A rolling restart, `up` and load balancers therefore wait. A
  copy that is begun later, because the namespace has grown or the tree has become sparse, does not count: all listeners
  would turn unready together.

| Paired, at 33,000 reads/s a listener for 80 s | Before | Now, slower cores | Before, slower cores | Now |
|---|---|---|---|---|
| The copy is whole after, s | 116 † | 89 † | 98 † | 72 |
| Failed reads | 166,000 | 322,000 | 22,000 | 80,000 |
| A second's p99 first falls below 100 ms after, s | 63 | 50 | 22 | 19 |
| p99 in the last ten seconds, ms | 73-651 | 21-152 | 22-348 | 5-14 |

† After the load had ended.

**More reads fail in the first seconds than before**, because the fill and the compiler now take CPU from the backlog
that built up while the process was down. In exchange the slow period ends sooner.

That decides the case in which we met the problem: 33,000 reads/s a listener for a minute, and 100,000 from 70 s on.

| Paired | Before | Now, slower cores |
|---|---|---|
| Failed reads in the first minute | 54,000 | 72,000 |
| Failed reads in 47 s at 100,000 reads/s | 1,771,000 | 0, with a p50 of 5.8 ms and a p99 of 580 |
| The copy is whole after, s | 140 † | 99 |
| On one core, at 10,000 reads/s for 100 s: failed reads | 115,000 | 55,000 |
| On one core: a second's p99 first falls below 100 ms after, s | 52 | 37 |
| On one core: the copy is whole after, s | 155 † | 139 † |

When one listener of two restarts at 80,000 reads/s, clients already prefer the other, since it owes them fewer replies. No
read failed, and the p99 was 9.7 ms (8.1 before). The copy was whole after 32 s (46 before). So the client did not change.

With whole copies at 90,000 reads/s, the request loops used 63% of a core against 56% before, but on the slower cores,
where the unchanged core thread used 19% against 16%. We saw no cost in the steady state.

## Holding reads back

`0fc0845` has switches for these, and `6a1e172` removed them.

| At 75,000 reads/s a listener, not paired | Whole after, s | Failed reads of both listeners |
|---|---|---|
| Before | 108 † | 2.9 million |
| Nothing held back | 74 | 3.1 million |
| Refusing every read until the copy is whole | 34 | 4.6 million |
| Two readers of the store, and refusing when 32 batches wait (without the caches) | 44 | 3.5 million |
| Two readers of the store, and a long queue | 62 | 5.3 million |
| Four filling threads on two cores | 83 † | 5.9 million |

The runs lasted 55 to 100 s, and the host seemed slowest during the last two. Refusing only the reads that miss memory does not spare the others: the
client sends them again, and they keep their place in its queue.

| Paired | 33,000 reads/s for 70 s: whole after; failed | 75,000 reads/s for 110 s |
|---|---|---|
| **Nothing held back** | 88 s †; 108,000 | 138 s †; 4.8 million |
| Two readers of the store, and a long queue | 76 s †; 899,000 | 107 s; 4.6 million |

So it is a real trade. A second of CPU answers some 30,000 reads from the store, or copies a thirtieth of the rows, which
pays back only over the rest of a long overload. A listener cannot tell which kind it is in. Few readers would also be
wrong on a cold disk, which needs many reads at once. We kept the simpler one.

Rejected on paper:

- **Saving the copy when the node stops.** It does nothing after a crash, and writing 5 GB to an ordinary disk takes as
  long as filling on four cores, during which the node would answer nothing.
- **Keeping it in shared memory across restarts.** By default that has no huge pages, which are worth a sixth of each read.
- **Reading RocksDB's table files ourselves.** Perhaps three times as fast, but a second implementation of its format
  and of its rules for which version wins.

## Testing

`ResidentRowsTest` runs three steps at a time in random order, beside writes, and compares current and older views with
the store. The model test and the simulator reopen namespaces, and so read from copies with many gaps.

In `faults run --large`, temporary counters showed about a thousand reads from partly filled copies in 14 faults, and 183 steps
that had to replay writes. Its stores are too small to have more than one range. So we also ran `faults watch --large`
on the 50 million keys while both listeners were killed twice. Its 320,000 operations kept P1 to P7.

## What remains

Listeners that all restart while the load is near their capacity still fail reads for a minute or more. Filling,
compiling and the writes need over half of two cores for that minute, whatever the order.

## A voter's restart

A voter replays up to two batches of rows after a crash. We killed a lone voter on two cores while it was writing a batch.
With 1.55 million writes to replay it answered status after 2.9 s and was ready after 7.4 s. With 260,000 and 400,000 it
was ready after 3.8 and 4.9 s. That is under 3 µs a write, so we left it.
