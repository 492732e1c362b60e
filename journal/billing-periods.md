# Billing periods

**Problem.** Ledgerview held only current totals, so a terabyte stored and deleted between two exports was never billed. A period needs exact
byte-milliseconds, P4, and rows that never change. Closing one writes a row for each of 40,000 buckets and their classes, through SQLite's
one writer, while `bucket_usage` must stay within 100 ms.

## Where the running sums live

| Option | Why not |
|---|---|
| More columns in `bucket_usage`. Bytes × time is linear in the changes, so it would ride on the same upserts | A rebuild replaces those rows, and would lose the open period. Closing must copy them all at one index, with that view standing still |
| A table of accounts, upserted like a view | A fourth scattered write for each change. The three totals already take most of the writer |
| **Accounts in memory, stored as 256 pages** | Chosen. A lone write costs one page, and full load all of them once a second |

The first two were rejected on paper. The meter is a mirror of its own, with its own index, so no rebuild touches it. It needs no scan either:
where it must start in the middle of the log, `bucket_usage` is already a checksummed set of totals at a known index.

## Closing

Rows are staged a thousand at a time under the period's number, and `usage_periods` shows only periods whose `closed` flag is set. One
commit sets the flags, stores the accounts and moves the index. It comes only between two entries, since one entry can close many periods, and
publishing the first at the index before that entry would break P4.

Every write compares and raises one counter. Staged rows could be made the same for any two mirrors, so that either could finish
the other's, but a changed period length breaks that. So a mirror that loads deletes what is staged. Two mirrors would then undo each other for ever,
and so the one that is refused stands by until the counter has stood still for 2.5 s.

**A wrong guess.** After a gap the meter committed its new index at once. The seeded test's P4 check failed: periods that had ended during the
gap were not closed at that index, because only the next entry tells the time. It now commits after that entry.

## The time, for readers

The change stream leaves out entries that change nothing. A time on each page would have been enough to close periods, but which entry
closed one would depend on the paging, and a clock that went ahead and was reset inside one page would be invisible to the mirror and not to
`verify`. So pages carry those entries in a field of their own, which older readers skip.

## When the log's time is set back

| Option | Why not |
|---|---|
| The mirror refuses to close a period that ends after its own clock | A second clock to trust. With it wrong, periods stall, and two mirrors disagree |
| Hold the meter's time at its highest | After a year's jump, a year of bills would be frozen usage that is marked complete |
| Reopen the periods | Rows that were billed from would change |
| A second row for the same period in `usage_periods` | A plain `sum` would bill twice |
| **Mark them, and measure the time again in a second table** | Chosen. `bill` picks the better period for each span |

A step back inside the open period does hold the time, since dropping the period would lose up to a day for the sake of minutes.

## Gaps

An incomplete period counts only measured time. Interpolating between the totals on both sides would usually be nearer, and could overcharge.
An archive that cannot be read stops the meter instead of making a gap: waiting loses nothing, and a closed period cannot be mended.
Views do not read the archive. A day of it is 1.7 billion changes, which takes longer than a build of two billion keys, and a build is as exact.

## Restores

Following a new cluster id by itself would let wrong seeds wipe a database's views. Copying periods into a new database would make keeping them a step that
can be forgotten. So the mirror still refuses, and `adopt` turns the same database, given the old id.

## Speed

10 million keys and 116,000 accounts, on 12 cores that had two to five times as much work as they could do, with the databases in memory.

The first pages repeated each bucket's and class's name, and took 4.6 MB a second, which PostgreSQL also compressed. Naming each once gives 2.5 MB.
Sums became a long with a BigInteger for what overflows it. The page was chosen by the hash's low bits, the same that each page's map goes by, which
showed in the profile as tree bins. With that, and batches of 1.5 s and 250,000 rows where views do not share a writer, a PostgreSQL backlog of 4.2 million
changes went as follows, in three alternate runs:

| | Changes/s | Mirror's CPU, s | The meter's thread | Collector | Server's CPU, s |
|---|---|---|---|---|---|
| Before | 85,000 to 138,000 | 52 to 63 | 9.6 to 12.7 | 6.8 to 7.6 | 24 to 32 |
| After | 129,000 to 168,000 | 43 to 46 | 6.0 to 6.4 | 3.0 to 3.2 | 19 to 21 |

What is left is flat: 26% of the mirror's samples parse pages, once for each view, and 31% fold. `size_histogram` ends last, and alternates between 7 s of its
own and 9 s of the server's. Folding the next batch during a commit would nearly halve that, and was not built.

On SQLite with a close every 5 s, the lag p99 of `bucket_usage` was 148 and 502 ms, against 65 without billing. It waited behind three other writers in turn, and
116,000 row objects survived into collections of 30 to 56 ms. It now goes first at the writer, and rows are made as they are staged: 97 and 204 ms, against 55.
Other work moves these figures more than the change did, so its gain is not proved.

## Do the tests notice?

Each was put into the code in turn, on SQLite.

| Fault | Tests that failed |
|---|---|
| The counter is not compared | `PeriodsTest`, `SeededPeriodsTest` |
| Staged rows are visible | Those, `KillTest` and `BillTest` |
| Staged rows are not discarded at a load | Those two, and `KillTest` |
| A gap's time is counted | Those two |
| Pages that a close has reset are not stored | `SeededPeriodsTest` |
| An entry at a period's very end does not close it | `SeededPeriodsTest`, `BillTest` |

## Details that the manual leaves out

These held for 0.6.0.

### Ledgerview and billing: periods

A database keeps its length until you restart the mirrors with another. A bucket that was deleted and created again shares one row.

### Ledgerview and billing: incomplete periods

Every five minutes, the mirror compares its totals with the cluster's. If they differ, the periods since they last agreed become incomplete, and may be too high or too low.

A mirror completes a period by itself once its archive has the entries, or a node has entries whose hashes lead to the gap's end. Nodes cannot fill a gap from before `adopt`, or one with a reset of the time.
So a bill made with `--allow-incomplete` may later come out higher. For any other archive, run `ledgerview repair --archive FOLDER`, which needs no cluster.

### Ledgerview and billing: disputes

Without `--month` or `--period`, it merely counts the periods that the archive does not cover. Keep archives for as long as bills can be disputed.

### Ledgerview and billing: incomplete periods

A mirror that falls behind [the log's retention](../docs/guides/change-stream.md#rules-for-a-consumer) reads the missing entries from its `--archive`, so give all mirrors the same one. While that cannot be read, the mirror waits, and `status` says why.
