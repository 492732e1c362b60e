# Ledgerview's lag on SQLite

## The problem

The lag's p99 went from about 42 ms in 0.2.0 to between 73 and 96, once [checkpoints held the write lock](bugs/sqlite-log-trusted-after-failed-sync.md). The floor is 60 ms, and that fix must stay.

A wall-clock profile at 20,000 writes/s showed the one writer busy for about half of the time, and the median lag was 21 ms. The totals use pages of 1 KiB, so a log of 64 MiB held 65,000 of them.
It filled about every 1.5 s, and every view then waited while each changed page was copied and synced.

## Options

| Option | Verdict |
|---|---|
| Copy most pages in the background first | Rejected. That is the partial checkpoint that lost pages after a failed sync |
| Start the log over sooner | Chosen, at 8,192 pages. The waits are shorter, but fewer writes of a page merge |
| Fetch changes every 10 ms, not 20 | No gain that we could see, and 6% more CPU |

Six million keys and 20,000 writes/s, three alternating runs of 10 s. The machine was at a load of 55 to 90, which hid the effect on the lag. The cost in writes is clear.

| The log starts over at | Lag p99, ms | Written to disk, MB/s |
|---|---|---|
| 64 MiB | 105, 105, 83 | 48 |
| 16 MiB | 72, 145, 182 | 63 to 69 |
| 8 MiB | 96, 83, 126 | 76 to 79 |
| 8 MiB, fetching every 10 ms | 83, 115, 118 | 77 to 83 |

## On an idle machine

[Beside 0.3.0](the-number-in-0.4.0.md), at 300,000 reads/s, the lag's p99 fell from 83, 83 and 86 ms to 63, 63 and 64. That still misses the floor. The benchmark samples the lag every 10 ms, which adds up to that much.

## The writer waited for the audit

In 0.5.0 the p99 rose to between 104 and 285 ms. The checkpointer made every view wait up to 250 ms for any reader, and `ChecksumAudit` had begun to hold a transaction for up to 1% of the time.

| Option | Verdict |
|---|---|
| Tell the checkpointer when an audit runs | Rejected. A user's query or an export would still stop the views |
| Never wait | Rejected. Readers that overlap would let the log grow without end |
| Wait 5 ms until the log is 16 times its usual length, and 250 ms only then | Chosen. A test counts the waits |

**The lag at 20,000 writes/s has not been measured since**, so the audit is still only the probable cause. [At 100,000](five-times-the-writes.md) the floor of 1 s is missed.

## Leaving a lagging listener

Ledgerview's polls accept 2 s of staleness. So it shared the lag of starved listeners while sound followers stood idle, and a listener behind its cursor could hold a poll for 2 s.

| Option | Verdict |
|---|---|
| A tighter bound | Rejected. The node would hold the poll until a check is confirmed, and the client does not hedge long polls |
| A node over 250 ms stale refuses every poll | Rejected. A reader with no other node would stand still, and one that drains a backlog needs no freshness |
| It refuses only a cursor beyond what it had applied when its last confirmed check began | Chosen |

A reader with no other node is served once it is as far behind the node as the node is behind the cluster, so at worst its lag doubles. Polls without a staleness bound wait for their check as before.
A listener over 150 ms from the voters is often that stale, and sends such readers to other nodes. The rule has a unit test and passed 600 simulator seeds. Its gain was not measured on real processes.

## Less work for each change

At 30,000 writes/s on a busy machine, the three views of totals and the meter took 22 µs a change. Half was in SQLite's statements, and 13% in parsing, since each of the four parsed every page.

| µs of processor time for a row, in a throwaway driver with 400,000 rows; three runs | Batches of 512 | Batches of 16,384 |
|---|---|---|
| An upsert, and a conditional delete for each count that falls | 9.6, 7.6, 7.8 | 6.2, 5.5, 5.9 |
| **An upsert that skips a row that it would empty, and says so** | 6.2, 6.6, 5.8 | 4.4, 4.6, 4.4 |
| 32 rows in a statement, with the deletes | 7.0, 7.8, 6.9 | 5.1, 5.1, 5.2 |
| 32 rows in a statement that skips | 5.6, 6.1, 5.4 | 3.5, 3.8, 3.9 |

The last cannot tell which row it skipped, so it was not built. PostgreSQL keeps the first.

Sharing parsed pages had been [rejected on paper](ledgerview-speed.md#fewer-fetches-and-fewer-objects), because they would live too long. `ParsedPages` holds them weakly, so a collection drops them and copies nothing. Taking pages fell from 10% of the three views' threads to 4%.
With both changes the threads took 19.7 µs a change, in one run. **Their effect on the lag was not measured.** Its p99 at 20,000 writes/s was [118 to 260 ms before them](table-b-before-0.6.0.md), and [106 after](five-times-the-writes.md#table-fs-row-on-32-cores), in unlike and disturbed runs. The floor of 75 is missed.
