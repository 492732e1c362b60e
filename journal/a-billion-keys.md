# A billion keys

## The problem

No store had held more than [500 million keys](bulk-load.md#500-million-keys), and that one served for 60 s without TLS. The floor is a billion, with writes and checked reads for ten minutes, a restart, and Ledgerview's build.
We expected limits that scaled runs hide: the heap, open files, the time to open a store, and the disk that a long scan holds.

## How it fits one machine

The machine was idle, with 32 AMD EPYC cores, 125 GiB of memory and 80 GiB of free disk. The two stores take 119 GB, and we had it for 35 minutes.

| Option | Why, or why not |
|---|---|
| Both stores on the disk | They do not fit |
| An aged listener | Ageing takes [an estimated 19 minutes](measuring-at-full-size.md#ageing) more, which would have left no time for Ledgerview |
| **A fresh listener on the disk, and one voter on a tmpfs** | Chosen. It shows the limits that come with the number of keys, but not those of an old store |

So **the store was fresh, and the voter's data was in memory.** The voter had four cores, no memory limit, no peers to wait for, and syncs that cost nothing. Its write latencies say nothing of a real cluster. Audits were off.

The listener had two cores, TLS, and a cgroup of 8.6 GB, with a heap of 1,148 MiB and a pool of 5,300 MiB. Its buffers and runs were not scaled down. Reads went to all keys.
The build was `c36e580d4`, and the nodes were started anew for each command:

    F='--keys 1000000000 --no-age --fresh --voter-data /dev/shm/v'
    testing/bench/full_size.py DIR prepare all $F
    testing/bench/full_size.py DIR all:20000 restart --seconds 600 $F
    testing/bench/full_size.py DIR ledgerview $F
    testing/bench/full_size.py DIR lone:20000,30000 --seconds 20 $F

A throwaway wrapper sampled the processes every 3 s, and printed each step's whole result. It also left `bench create` its default heap. The script would give it the listener's, which we have not tried at this size.

## Results

**Each figure is from one run.** All traffic had 20,000 writes/s. Of the 28.4 million answers in the steps that ran to their end, none was wrong, and no call failed. Neither node logged a warning.

| Step | Read p50; p99; p99.9; slowest, in ms | Write p99 | Other figures |
|---|---|---|---|
| `bench create` | | | 192 s, or 5.2 million keys/s, with reading both stores back |
| **Ten minutes** at 20,000 reads/s, with both rates doubled for 1 s in 30 | 1.6; **4.6**; 9.9; 37 | 12.0 | 24,798,662 answers. With following and merges, 37 µs and 0.48 pages a read |
| The listener is killed and started, in 40 s at 10,000 reads/s | 1.8; 819; 1,044; 1,458 | 15.6 | **Ready after 5.1 s** |
| Ledgerview builds its totals on four cores, beside 10,000 reads/s | Not recorded | | **537 s**, or 1.9 million keys/s. By its progress line at 535 s, the generator had no failed call and no wrong answer |
| 17 s at 10,000 reads/s, a minute after that | 2.2; 10.6; 35; 52: **missed** | 45.6: **missed** | Ledgerview's lag had a p99 of 210 ms |
| Lone callers, 20 s at 20,000 reads/s | 1.7; 29.2; 106; 165: **missed** | 13.9 | 80 µs and 0.66 pages a read |
| Then 20 s at 30,000 | 2.0; 13.8; 36; 80: **missed** | 15.4 | |

The host kept 0.5% of the processors' time during Ledgerview's command, and at most 0.1% during the others.

The ten minutes did not get worse as they went. In 16 of the 600 seconds the read p99 was over 10 ms.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| The median second's read p99, in ms | 4.9 | 4.3 | 3.7 | 4.1 | 3.3 | 3.1 | 3.3 | 3.2 | 3.1 | 3.3 |
| The worst second's | 29 | 6 | 27 | 7 | 23 | 19 | 11 | 6 | 22 | 5 |

| The highest sample of any step | Listener | Voter |
|---|---|---|
| Store, when created; at the end | 51.4; 52.4 GB | 68.0; 69.1 GB |
| The whole data folder | 52.4 GB | 70.6 GB |
| The store's files, when created | 1,414 | 1,031 |
| Open files, with sockets | 1,962, and 3,250 with 1,536 lone callers | 1,391 |
| Heap in use, with garbage | 0.95 of 1.20 GB. Its lowest samples under load were 0.36 to 0.39 | 1.49 of 2.15 GB |
| Anonymous resident memory | 7.0 GB | 4.9 GB |
| Replaced files that were still kept | 0.15 GB | |

Ledgerview took 1.3 GB of memory, 131 open files and 120 MB of disk.

## What it says

- **We ran into none of the limits that we expected.** A key takes 51 and 68 bytes, as in small stores. Opening a store did not hold up the restart, which had taken 8.5 s with half the keys on a busy machine.
- **The worst reads came after the restart, and not while the listener was away.** From the kill on, the seconds' p99s were 553, 93, 8, 6, 137, 1,171, 1,044, 504, 101 and 16 ms. So the voter carried the reads well, and they slowed for four seconds about when the listener became ready.
  Our guess is that it takes them all at once, with an empty pool and uncompiled code. We did not trace it. It is probably not the size, since a rehearsal with two million keys on a busy machine had the same shape.
- **Lone callers missed at both rates,** where 50 million keys [held 25,000 in two runs of three](lone-callers.md#after-the-shortcut). The lower rate did worse, and came first, 54 s after the start. That suggests a listener that was still warming up, but these steps cannot tell that from an effect of size.
- **We do not know why the step after Ledgerview's build missed.** The billing meter was reading the log back at about that time, and the host was at its busiest.
  The meter warned twice that its first period is incomplete. That is [as documented](../docs/guides/ledgerview.md#incomplete-periods), since the voter kept only 1 GiB of log.
- Merges wrote 498 bytes for a write in the ten minutes, on 0.11 of a core, and 626 in the step after the build. **Do not plan with these.** Ten minutes write one row for every 80 keys, so the upper levels were still filling. An aged store also has more levels to search.

## What was not shown

- **That Ledgerview's built totals were right.** The generator compared only how they changed during its later step, and that was exact. `ledgerview verify` would have needed another scan.
- An aged store, a voter that reads from a disk, several voters, an audit, a backup, a fill, or the highest read rate.

Next we would age the store and repeat the ten minutes, then run `verify`, and then time lone callers on a listener that has long been warm.
