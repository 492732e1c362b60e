# How Ledgerview builds a view, and swaps it in

**Problem.** A build must survive the death of the mirror and of its listener, must finish even if it outlasts the
log's retention, and must replace the old rows without any reader seeing rows and an index that do not belong together.
The goal is 50 million keys in 45 s.

## No pin and no spool

The first design was a replica's: pin a snapshot at N, and spool the log to disk while reading it. It was not built. A
pin lives on one listener and dies with it, so that build is resumable only while the listener stays up, and the spool
is a second store to keep in step across crashes.

Instead each page is read at whatever index its listener has reached, and the rows read so far are brought to that
index from the log, skipping changes to keys that have not been read yet. The state is (unread ranges, index), and it is
committed with the rows. The price is that scan positions are part of the protocol, not opaque. `verify` still uses a
pin, so it shares neither this method nor its mistakes.

## Publishing by generation, not by renaming

| Option | Why not |
|---|---|
| Build a second table, and rename it | PostgreSQL resolves names outside the reader's snapshot. A repeatable-read transaction that had read `view_progress` would then read the new table. Grants and dependent views would stay with the old one. |
| Copy the new rows over the old in one transaction | Correct, but for an inventory it would hold SQLite's one writer for minutes. |
| **Tag rows with a generation, and show one through an SQL view** | Chosen. The swap updates two rows, and is the same on both databases. Old rows are deleted a few thousand at a time. |

The first two were rejected on paper. `FaultTest.aTransactionThatBeganBeforeASwapStillSeesTheOldRows` is the case that
decided it.

## Speed

50 million keys from `bench`, three views of totals on SQLite, a 512 MiB heap, no traffic. One voter, two listeners and
the mirror shared a 32-core machine with other work, so the load average is given. One run each.

| | Time | Load |
|---|---|---|
| One 1 MiB page in flight, and a scan for each view (`42afa65`) | 98.7 s | 99 |
| Four ranges at once (not committed) | 101.9 s | 109 |
| Sixteen ranges, 256 KiB pages, one scan for all views (`8a36d6e`) | 36.5 s; 33.5 s on PostgreSQL | 48 to 75 |

On separate machines 2 ms apart, the first version reached only 36 million keys in three minutes, with the views'
threads 10% busy. The guess that more ranges alone would cure this was wrong on one machine: the threads stayed about 15%
busy, while the three scans moved the same data three times, and the listeners' collectors ran concurrent cycles, which
we put down to 1 MiB pages being humongous objects. The last step changed three things at once, so their shares are not
known.

Views share a scan through a short-lived cache of replies, not through a common reader. A common reader would run at
the pace of the slowest view, and an inventory is several times slower than the totals.

## Pages of usage

On separate machines, under traffic, a rebuild of 50 million keys took 67 s. A profile showed why. The three views soon
drifted further apart than the cache of replies reaches, so the mirror received 250 bytes a key, of which one scan is
about 95. Of its CPU, 25% went to folding, 22% to the collector, 15% to parsing records and 10% to receiving. By the code, each
round of pages also waited a round trip for the log's entries.

15 million keys, and a 512 MiB heap. One voter, one listener, the generator and the mirror shared four cores of a busy
machine. Times include about 2 s to start the process. One run each, unless two are given.

| | Seconds | Mirror's CPU, s | Listener's | Received |
|---|---|---|---|---|
| Whole records (profiled) | 15.7 | 39 | 9.7 | 3.7 GB |
| Columns of key, size and class, with shared prefixes left out; entries fetched ahead | 10.6 | 23 | 7.9 | 0.7 GB |
| **And the fold remembers 256 recent rows** (`bd6dde2`) | 7.2; 8.8 | 16; 22 | 4.2; 4.2 | 0.8; 0.7 GB |
| At 20,000 writes/s: before | 16.7 | 31 | 11 | 2.4 GB |
| After | 10.9; 13.5 | 20; 23 | 7.1; 11 | 0.6; 1.0 GB |
| `rebuild` of all three at 20,000 writes/s, while the old rows follow: mirror before | 29.4 | 49 | | |
| After | 12.6; 11.7 | 19; 19 | | |

One scan is now at most 38 bytes a key, most of it the random ends of the benchmark's keys. Remembering rows is a loss on
scattered changes, where it took 4% of the mirror's CPU in a backlog. Two options were rejected on paper. Summing on the
listener would send almost nothing, but the nodes would have to know every view. Making the fastest view wait for the
others would keep them in the cache, and let a slow one hold them back.

## Do the tests notice?

Each guard was removed in turn, on SQLite, at `42afa65`.

| Removed | Tests that failed |
|---|---|
| Skipping changes to unread keys | `FaultTest`, `SeededMirrorTest`, `ViewsTest` |
| The index in the compare-and-set | `FaultTest` |
| The scan position in the compare-and-set | `FaultTest` |
| One transaction for index and rows | `KillTest`, `FaultTest`, `ViewsTest`, `AuditTest` |
| No swap to a lower index | `FaultTest`, `ViewsTest` |

## The inventory on PostgreSQL, under writes

PostgreSQL 15 with 1 GiB of buffers, one voter and the mirror shared a machine whose load was 32 to 89. With 6 million keys and 20,000 writes/s, the
build scanned 38,000 rows a second at first, and 17,000 once two thirds were in, because changes to the scanned part must be applied too. We stopped it after 190 s, at
4.9 million rows and 3.0 GB. It was never more than 1.6 s behind the log. With 2.5 million keys it was published after
about 140 s, and then followed within 0.3 s. So the log's retention is not the limit. The limit is whether the database can apply
20,000 scattered changes a second with time to spare, and all of this table was in memory.
