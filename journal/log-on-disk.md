# The log on disk

## Problem

Every write waits for a log sync on a majority, so the sync must be cheap. After a crash the log
must tell a torn last write, which is harmless, from damage to acknowledged entries, which must
never be cut off in silence (Jepsen found exactly that in NATS 2.12.1). And the change stream reads
the log from other threads while Raft truncates it.

## Decisions

**No record is ever overwritten.** A truncation, a reset and a restart each begin a new segment,
whose first record says where the log continues and where the previous file ended. Each is then one
atomic write, and readers need no lock on the files. Truncating in place was rejected on paper: it
takes several ordered syncs across files, and races with readers.

**Each record says how much of its file had been synced when it was written.** A bad record is
damage if any later record says that it had been synced. The usual rule, "a bad record followed by a
good one is damage", is wrong for group commit: the sectors of one unsynced write land in any order.
A clean stop adds an empty record to vouch for the last sync.

That leaves the very last synced batch after a power cut. There, [only a record with a gap](bugs/damaged-log-end-passes-for-a-tear.md) is taken for a tear.

**Segments are numbered, not named by first index.** So the next one can be created, filled with
zeros, named and synced by another thread beforehand, and a roll changes no folder.

**Opening rewrites the unsynced end before syncing it.** After a failed fsync Linux marks the pages
clean, so a restarted process would read them from cache, sync nothing, and acknowledge them.

**Listeners use the same code.** They never ask for a sync, so they pay one for each 16 MiB segment.
That keeps the single rule that only the newest segment can be torn.

**The start mark is written with `write`, not mapped.** One write to tmpfs cannot be torn by a kill,
while stores to a mapping can. The log's write counter is (segment number, offset), which rises
across truncations too, so no counter has to be stored.

## Zero-filled segments against plain appends

Both are in the code, since listeners do not preallocate. One process appended 2,000 entries of 3 KB
a second for 10 s, with a sync after each, rolling and deleting 16 MiB segments. The two alternated,
on a 32-core VM with ext4 whose disk and cores were busy (load average 45).

| Append to sync done, ms | p50 in four rounds | p99 in four rounds |
|---|---|---|
| Zero-filled | 1.03, 0.87, 1.48, 2.78 | 46, 35, 41, 44 |
| Plain appends | 1.68, 1.41, 2.74, 2.69 | 72, 38, 52, 37 |

Zero-filling took about 40% off the median in three rounds, and nothing in the fourth. The tails are
the busy machine's, and show nothing. It doubles the log's writes, which at 6 MB/s is affordable.

## What the tests found

`LogPowerCutTest` cuts power before every sync of a random history, keeping or losing each unsynced
sector and folder entry. It passed at first. Removing guards one at a time then made it fail for
guards that it has nothing to do with, which led to two faults, both fixed in `eae965b`:

- **A deletion overtook earlier appends.** The writer synced before deleting only if the newest
  segment's first record was not yet durable. 14 of 102 runs on a loaded machine then recovered a log
  that had never existed: the later base with the earlier end. No acknowledged entry was missing, but
  the port promises order. It now always syncs first, and 102 of 102 pass.
- **An old copy could pass for current.** One guard on the start mark turned out to have no test.
  Writing one showed that opening began a new segment, which raises the write counter, *before*
  comparing the counter with the mark. A start that failed in between left a rolled-back log that was
  no longer behind. The disk is now judged before the log writes anything.

After the fixes, each of nine removals fails a test:

| Removed | Caught by |
|---|---|
| The sync before an acknowledgement | `LogPowerCutTest`, `FileLogTest` |
| The sync before a roll; before a deletion | `LogPowerCutTest` |
| The synced offset: every bad record is a tear | `FileLogTest` |
| The synced offset: any later good record means damage | `LogPowerCutTest` |
| The sync of staged files before an install | `FileCheckpointsTest` |
| Leaving the mark alone until the disk is judged; comparing the log counter; recording a loss before repairing it | `ReplicaStorageTest` |

Jazzer ran each of five targets for five minutes and found nothing: 21 million inputs for segments,
55 million for the small files and the mark, and 13 million for manifests. To run one:

```sh
JAZZER_FUZZ=1 mvn -pl storage/replica -am test -Dtest='SegmentFuzzTest#spoiled*' -Dsurefire.failIfNoSpecifiedTests=false
```

## Real disk faults

On three voters and a listener with TLS, under 3,000 reads and 5,000 writes a second, the leader's
volume (a 400 MiB tmpfs) was filled for 18 s. Then `strace -e inject` failed every `fdatasync` of the
next leader for 6 s. Each stopped with the cause in its log, and came back by itself. Of 496,061
answers none was wrong, and no request failed. The longest gap was 255 ms for writes and 1.2 s for
reads; the cause of the second was not tracked down. `OperationsTest` repeats the first fault with a
file-size limit, which needs no privilege.
