# What a row costs a listener's merges

**Problem.** With random names and deletes of old keys, a write cost a listener 21 to 26 µs, and a merge decoded and packed most rows again. We aimed at half, with the same format, and with no more disk or slower reads.

**We missed that by far.** A row's own cost fell by a tenth, and a commit's bookkeeping by about three fifths. These are model-run measurements, on a shared machine unless marked.

## Where a write's time goes

A real listener with 15 million `iceberg` keys, and buffers and runs divided by 33, followed 20,000 writes/s over TLS with no reads. We sampled it for 20 s, kernel included, at `e8833d31b`. The machine was crowded, so the sum is high.

| | µs a write | In a store of full size |
|---|---|---|
| Merges: decoding, comparing, packing and hashing rows | 9.8 | The same |
| Merges: creating, reading, writing, syncing and deleting files | 6.6 | Less: a thirtieth as many files |
| Merges: planning, and building each new set of runs | 3.8 | Less: a thirtieth as many commits, of four times the runs |
| Merges: waking, and the rest | 1.6 | |
| `core`: receiving, TLS, the log and timers, at 42 writes an entry | 5.3 | The same |
| `core`: applying. The buffer takes 1.7, and parsing 0.5 | 3.4 | The same. It is 1.5 in a replay |
| The collector | Under 0.2 | |
| The compilers, still, 35 to 55 s after the start | 7.1 | Only while cold |

- **An entry is parsed once, and parsing and the buffer are 7% of a warm listener's cost.** We left both alone.
- **Much of the cost of files is this machine's.** Before it reuses an inode, an ext4 without a journal steps over those that were deleted lately. That search, `recently_deleted`, took 6% of the merges' time here, and 14% in a replay. It grows with the files made each second.

## The limit

A write is rewritten 7 times above the base, the flush included, and each costs the base about 7 rows. So merges handle some 14 rows for it.

| A row of a merge | ns | µs a write |
|---|---|---|
| Its bytes are only copied and checksummed | 15 | 0.2 |
| Nearly all groups are copied as they are packed, as in the mix's base. Each key must still be unpacked and hashed, since a run's hash index holds only some bits of each hash | 115 | 1.6 |
| As it was: above the base; in it | 480; 220 | 4.9 |

The first line is the hardware's limit, and the second the format's. The 4.9 µs are of warm code with its input in memory, which is about half of what the same work takes in a crowded node.
The profile is flat: nothing has more than 11%. A core here does at most 13 instructions a nanosecond, and Java has no stable way to use its vectors.

## The designs

Each merged the same aged levels from memory, taking turns with the old code in one process. These are medians of the ratios of processor time, above the base and then into it. They vary by about 0.03.

| | `iceberg` | The mix | Random names in one folder | Disk | |
|---|---|---|---|---|---|
| **Unpack a group at a time,** and hand records over by columns | 0.93; 0.91 | 0.93; 1.03 | 0.91; 0.85 | The same | Kept |
| With stretches found a word at a time, and a UUID's hyphens kept in the shape | 0.92; 0.89 | 0.91; 0.95 | 0.90; 0.82 | `iceberg` 1.6% less | Kept |
| [Carry packed rows past deletes](cheaper-rows-carried.patch), with both | 0.92; 0.78 | 0.94; 1.02 | 0.88; 0.86 | 0.3 to 1% more than without | Lost |
| [Plain texts above the base](cheaper-rows-plain.patch), with both | 0.65; 0.89 | 0.75; 0.98 | 0.81; 0.85 | 10 to 63% more in those levels | Lost |
| [Pack by a table of words,](cheaper-rows-words.patch) with no branch. It applies to the older `TextColumn` | No change | No change | No change | The same | Lost |
| Count a group as 160 bytes and not 64, on the old code | 0.94; 0.98 | 0.93; 0.97 | 0.99; 1.00 | The mix 2% more above the base | Lost |

- **Carrying rows was our favourite.** It holds a group's rows back until the group ends, and copies the survivors if no other row has come between. But groups above the base have five rows, and the levels interleave, so it helps only the base.
  It saves about 0.2 µs a write. A carried group keeps a shape that was made for other rows, and the base grew from 68.1 to 68.8 bytes a row. Repacking groups of under 16 rows, or at a page's edge, did not cure that.
- **Whole pages** were not built. The upper levels hold about one change for every seven rows of the base, so no page of sixty rows is untouched when the names are random.
- **Even plain texts do not halve the cost,** though they neither examine nor pack a digit. They would also break the bound on bytes written, and keep fewer rows in the pool.
- **We guessed that mispredicted branches were the cost, and then that the host forbade loads to pass stores.** The table of words disproved the first, and a loop in C the second. It is the number of instructions.

## Commits

Each commit put the ends of all runs into a tree, searched every level for each, and sorted the changed level again, under the lock that merges share. The levels are in order already, so `RunMap` now merges their ends, and `Level` inserts the new runs.
In profiles of replays, that fell from 10% of the time of the merges' steps to 4%. A merge also reads a whole window ahead from a run's first page, since it needs them all.

## All together

`MergeCost.java` wrote a million times to 2 million keys that were scaled from 500 million, with runs of 1 MiB, in memory. The builds took turns while the machine was full. **No idle machine has timed this.**

| | Merges' µs a write, before | After | Bytes written a write | Bytes a row of the base |
|---|---|---|---|---|
| `iceberg` | 9.6; 9.0; 9.0 | 8.9; 9.5; 9.8 | 1,176; 1,156 | 65.40; 64.73 |
| The same, with both builds at once | 9.7; 9.9; 10.0; 10.7 | 8.4; 9.3; 8.3; 11.1 | | |
| The mix | 7.9; 7.4; 7.9 | 7.2; 5.8; 6.6 | 1,027; 1,011 | 55.43; 55.49 |
| Random names | 6.5; 6.1; 6.5 | 5.5; 4.7; 5.6 | 731; 716 | 56.66; 56.72 |

So the mix and random names gain about 15%, and `iceberg`'s gain is within the noise. We did not trace why the bytes written fell, or why the last two bases grew by 0.1%.
A real listener on two cores replayed 1.5 million writes with 18.6 and 21.2 µs of merging each before, and 19.1 after, which also shows nothing. In two turns of `StoreSpeed.java`, a read of the mix took 2.4 and 2.9 µs before, and 2.9 and 3.1 after. That is too noisy to judge.

## Tests

`AgainstRocksDbTest` had no objects' records, which are the rows that now go by columns. It runs with them too. We broke the code in four ways, and it caught each. A wrong prior in a record's row was caught only by the new case.
Release 0.6.0 read three aged stores of the new code, and found the same rows as in those of the old.

## What stands in the way

Only fewer passes or another format would halve the cost. A row's level about doubles in each pass, and [merging more levels at once](merging-less.md#what-failed-and-the-other-choices) gave reads more to search and gained nothing.
A format could keep each row's hashes, and give the upper levels one fixed shape, so that rows are copied unread. Both take more disk.
