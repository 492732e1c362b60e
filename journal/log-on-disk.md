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

One case cannot be told apart: power is lost, *and* a bit flips in the very last synced batch. That
looks like a tear. After a power cut the voter is unverified anyway, and this is one more old disk,
of which a minority is tolerated. After a process crash the start mark catches it.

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



## Tests

`LogPowerCutTest` cuts power before every sync of a random history, keeping or losing each unsynced
sector and folder entry.


