# Merging on several cores

**Problem.** A listener took one step of merging at a time, so at table F's 100,000 writes/s it [fell behind and stopped serving](five-times-the-writes.md#why-the-voters-took-the-reads), with three of its four cores idle.

## Starved merges got dearer

We had thought that the one core was the whole cause. But when `MergeCost.java` offered the store alone 100,000 writes/s, it wrote **3,792 bytes a write**, where one that keeps up writes about 800. Its highest level held 64 MB, and the next one 0.8.

The policy compared one run with the whole runs under it. Runs of all upper levels are about equally large, and a thin level's are just wider. So no single run of the highest level ever outgrew the one below it, however many they became, and every flush rewrote them all.
A store that keeps up leaves that level empty, so only a store that was behind paid, and then stayed behind. [Our test of starved merges](merging-less.md#falling-behind) had runs too large to show it.

Now the runs that lie over the same run are also weighed together. These are bytes a write, with 3 million random names scaled from a billion, and do not depend on timing.

| Runs are weighed together | Only the writer merges, when it must | Merges keep up | |
|---|---|---|---|
| Never | 1,743 | 812 | |
| In the highest level | 788 | 812 | Kept. The store that kept up ended with the same levels |
| The same, only when a flush waits | 788 | 812 | |
| In every level | 738 | 792 | Changes the levels that reads meet, which we had no time to measure |

## Helpers

| Design | |
|---|---|
| Cut each merge into key ranges | Not built. The policy stays as it is, but every core waits for each plan, each commit's three syncs and the slowest part, and a flush still interrupts the merge |
| **Several merges, of ranges or levels that do not meet** | Built. One merge's syncs overlap the others' work, and a flush goes on beside them |

**The invariant.** A flush or merge claims a range of keys in some neighbouring levels, and replaces and adds runs only there. No two claims meet. Plans and commits take one lock, and each commit starts from the runs as they are then.
So merges may end in any order, no row passes an older one, and every manifest is a whole store. `Commits` checks this before it writes a manifest. The format is unchanged.

- A claim includes the run that takes the merge's first key, which may lie beside its range. Without that, half of the seeds against RocksDB fail.
- A merge used to hold a view of the whole store. That would now keep everything that the others replace on the disk, and its claim keeps its inputs anyway.
- Helpers start a merge only while a flush is urgent, or three flushes have passed since merges last caught up, and never on a short disk. There are two fewer than cores, at most four, and one for each 224 MiB of heap. **So two cores have none.**
- They have the urgent thread's priority. We first gave them the low one, and changed that on paper: a flush that waits for a starved helper's claim would take turns with it, step by step.
- Whoever waits for merges finishes the helpers' too, so nothing depends on their threads. That also lets seeded tests interleave their steps.

## A second reader's run

A model-labelled review, by a reader who did not write the change. `faults run --large --volumes` ran for 229 s with three listeners, four merging threads on each, and stores divided by 1,500.
The threads' processor times show that all of them merged. Through 21 faults, with three power cuts and two full disks, every promise held, in 325,391 checks of answers.

The rig counted no flush and no merge, though. It reads them from the debug log of one class, and the message had moved to another. It now follows the package.

## Each change alone

`MergeCost.java` wrote 2.4 million times, as fast as it could, to 7.5 million random names that were scaled from a billion. It had four cores of a machine whose load was about 100, and the builds took turns.
The rates include the first half, in which the levels are still filling, so all are higher than a store would sustain.

| | Thousands of writes/s | Bytes a write, in the second half |
|---|---|---|
| Before | 54; 58; 55 | 1,100; 975; 644 |
| Runs weighed together | 73; 72; 56 | 642; 647; 673 |
| Two helper threads | 196; 180; 117 | 636; 627; 647 |
| Both | 203; 175; we spoilt the third | 620; 643 |

So the pile does not always form, and helpers alone mostly prevent it. The policy matters where there are none.

With 15 million names scaled from two billion, we offered 4 million writes at 100,000 a second. Before, the last was **195 s** late. With helpers it was 1.1 s, and with both changes 0.2 s, at 781 bytes and 13.7 µs a write. Each ran once.
In that last run 5% of the writes still found two full buffers, which there hold about 60 ms of writes each, and at full size 8 s. Merging rows took 81% of the Java samples, and the lock was held for 16%, half of that to build each new set's `RunMap`.

## Tests

`HelpersTest` interleaves five workers' steps by a seed and cuts the power among them, and then does the same with real threads, pins and checkpoints. `AgainstRocksDbTest` runs its seeds again with helpers. Forty seeds of each passed.
With the checks in `Commits` removed, they still catch claims that share a level, and claims that omit the run that takes the first key.

## Table F's write row

**The row is missed, and we found no rate that holds.** The leader is now the limit. `f1e93d3de` and 0.5.0 took turns on 32 cores, in `full_size.py`'s `writes` cluster: 25 million keys, three four-core voters with little memory, one four-core listener, and 50,000 reads/s.
[A script](write-row-by-threads.patch) ran steps of 17 s, each with a doubled second, and counted each thread's time. Only the new build's listener had an aged store, and only it ran lower rates first, so 0.5.0 had the easier task. No answer was wrong.

| Round; time that the host kept | Offered | Writes/s | Failed writes; reads | Read p99, ms | Lag p99, ms | Reads/s at the listener; the voters | The listener refuses, a second |
|---|---|---|---|---|---|---|---|
| 1, 0.5.0; 0% | 100,000 | 56,700 | 835,167; 0 | 3,424 | 696 | **0**; 50,790 | 26 |
| 1, new; 1% | 40,000 | 42,300 | 0; 0 | 289, and 14 in the median second | 281 | 52,900; 0 | 145 |
| | 70,000 | 54,000 | 339,805; 64,124 | Failed | 453 | 49,021; 4 | 313 |
| | 100,000 | 49,700 | 954,279; 0 | 1,253 | 565 | 51,290; 6 | 601 |
| 2, 0.5.0; 6% | 100,000 | 30,500 | 1,280,885; 315,847 | Failed | 647 | **0**; 29,554 | 25 |
| 2, new; 5% | 40,000 | 33,100 | 157,366; 170,090 | Failed | 1,098 | **6,628**; 40,165 | 173 |
| | 55,000 | 31,300 | 457,933; 341,580 | Failed | 696 | 32,445; 14 | 659 |
| | 100,000 | 35,200 | 1,204,247; 368,431 | Failed | 651 | 33,225; 15 | 632 |

The third round gave nothing. 0.5.0 passed our limit of 150 s. The new listener kept no ranges after its restart, so the script gave up. Its twentieth had probably outgrown its pool, [as once before](five-times-the-writes.md#why-the-voters-took-the-reads).

- **The listener stayed in service in five steps of six,** where 0.5.0's did in neither of two. Its merges took up to a core and wrote 1,300 to 1,700 bytes a write.
- **In the sixth it did not, at only 40,000.** That was the first step after a restart, and it used 1.4 of its four cores. We suspect the disk, which all four nodes share, and kept no log that could tell.
- **It never had to follow 100,000 a second,** so only the store alone has shown that rate.
- **It still refuses 0.3 to 2% of reads,** which clients retry. The count does not say whether they were late or merges were behind. A buffer of this model is about a megabyte, so a short stall fills two.
- **The cluster takes no more writes than 0.5.0's.** We had expected that it would, once the voters were rid of the reads. But a voter gives reads only what its writes leave.

### The leader's roofline

These are the first round's percentages of a core.

| Writes/s | Readers | `decide` | Compaction | Request loops | `core` | All | µs a write: readers; all |
|---|---|---|---|---|---|---|---|
| 42,300 | 166 | 34 | Under 9 | 18 | 21 | 290 | 39; 69 |
| 54,000, overloaded | 225 | 38 | 21 | 18 | 12 | 360 | 42; 67 |
| 49,700, overloaded | 226 | 38 | 33 | 16 | 11 | 360 | 45; 72 |

At 69 µs a write, four cores can do 58,000 a second, and the doubled second of 100,000 needs fourteen. [Our estimate](five-times-the-writes.md#the-roofline) of 23 to 32 µs was less than half of that. A follower used 0.3 to 0.7 core.
A write costs about the same in an overload as below it, so **an overload hardly lowers the rate:** the cores are simply full.

The voters read 0.6 to 0.9 pages a write, compaction included. With 4 million keys and nearly all pages cached, on a busy machine, the readers took 16 µs a write, and 79% of that was within RocksDB's `get`.
So we put more than half of their time down to the page that comes from the disk, against the disk's own 5 µs. No change to the leader was made: [four had gained nothing](five-times-the-writes.md#each-change-alone-on-a-busy-machine), and we had these figures too late.

### To try next

1. Profile the kernel's side of a reader. In a full cgroup every page that is read must push out another, which RocksDB's direct reads would avoid.
2. Let followers look up old records. They have three idle cores each, and the readers are 60% of the leader.
3. Run the row with an eight-core leader, a disk for each node, and rates from 20,000 up. We began at 40,000, which was too high.
4. Count refusals by their reason, and run a deep store with real buffers.
