# Short time slices for the threads that a read waits for

## Problem

A two-core listener with everything in memory, at two thirds of one core, still had a read p99 of 8 to 10 ms. A scheduler trace showed why. A read passes
through the request loop, `core`, a voter's `core`, `core` again, `apply` and the loop. Since Linux 6.6 a thread that wakes does not take the core from one
that is running, even a far nicer one, until that one's slice ends. The slice is 2.8 ms on a machine of eight cores or more. In five seconds `core` waited over 1 ms 129 times.

## Choice

Since Linux 6.12 any thread may ask for its own slice (`sched_setattr`), and a waking thread with a shorter one goes first. `ThreadPlacement` gives
100 µs to `core` and the collector, 200 to `apply` and `log-writer`, and 600 to the request loops, `decide` and `encode`. The rest keep the default. Older kernels ignore the request.

Real-time priorities need a privilege, and a busy loop would then starve the merges. Neither was tried.

## Result

One two-core voter and one two-core listener, at 40,000 reads/s and 20,000 writes/s. The slices were set from outside, on the running processes, between two runs of 12 s.

| In memory | Stats' p99 | p99.9 | Checks over 4 ms |
|---|---|---|---|
| Default slices | 8.6 ms | 18 ms | 1.6% |
| Short slices on both nodes | 4.9 ms | 7.7 ms | 0.2% |

A first try, on a capped listener alone at 60,000 reads/s, showed no gain (16 ms both times), and we nearly dropped the idea. The disk's tail hid it there, and
the voter's `core` was still waiting.
