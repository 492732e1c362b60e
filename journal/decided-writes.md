# Deciding writes, and answering retries

## Problem

The leader decides each write against its state and its own pending entries, with old records read
in parallel. Retries must get their first answer, from any later leader. Both have to fit in a few
microseconds per write, and a new leader must not first read a table from disk.

## Decisions

**One rule for pending effects.** Writes are read in rounds, and each round notes the applied index
at its start. An effect is forgotten only when it is applied *and* at or below the oldest undecided
round's index. So any read at or after that index will do, and no round holds a snapshot while it
waits.

**Deleting a bucket does not stall the others.** It reads one more key than all admitted writes
could delete, so the answer is conclusive whatever is pending. Rejected on paper: an object count in
the bucket's row, which nearly doubles the rows written when writes are scattered, and waiting for
the pipeline to drain.

**Replies cost one row per apply step.** A row per session would be a row per write, with 1,000
sessions. Session events go into up to 1,024 numbered journal rows instead. When those are used up,
each changed session gets its own row and the numbers are reused, so nothing needs deleting. Every
replica keeps the table in memory, and a new leader copies it.

**Only the leader times sessions**, and it logs each expiry. A new leader counts every session as
just used. Frequent elections can then delay an expiry, but limits on sessions and on stored answers
still bound the table.

**Every payload is numbered.** A replica that meets a gap or a repeat stops, whatever caused it.

**Records are stored in their own form, not as protobuf:** 46 bytes for the benchmark's, with
hexadecimal etags packed. Replies are written straight from that form. Keys carry the bucket's name,
so a stat that hits reads one row.

## Evidence

`NamespaceModelTest` runs reads, decisions, commits, applies, crashes and retries in random order
against a sorted map. Eight guards were removed, one at a time:

| Removed | Caught by |
|---|---|
| Keep an effect while an older read is undecided | `WritePipelineTest`, `NamespaceModelTest` |
| Read enough keys before deleting a bucket | `WritePipelineTest`, `NamespaceModelTest` |
| Save sessions before reusing journal rows | `WritePipelineTest` |
| Drop a cache fill that a change has overtaken | `ConcurrentReadsTest` |
| Hide a cache entry that is newer than the reader | `ConcurrentReadsTest` |
| Start a directory's watch at the current index | `ConcurrentReadsTest`, `NamespaceModelTest` |
| Check a resident page's generation | `ConcurrentReadsTest`, `ResidentRowsTest` |
| Replay what was applied during a warm-up step | `ResidentRowsTest` |

Jazzer ran the token, record and payload decoders 1.8 million times without a fault. An earlier run
"failed" by forging a token's checksum. That is harmless, since a token only names where to go on
from, so the test now requires an accepted token to be exactly one that a node would issue.
