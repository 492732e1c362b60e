# The archive keeps what any node has

## The problem

Two tests were expected to fail. In one, the first base began again, and its moments were a gap though the archive held the log from its first entry.
In the other, a node had only a gap's end, and the archiver left those entries there. The second is the usual case, not a rare one: a gap ends at a new pin,
and every node still has the log before that pin. If a node with the gap's start returned a day later, the end had been trimmed, and the gap stayed.

## Options

| Option | Verdict |
|---|---|
| [Replay backwards](kept-segments-prove-themselves.md#not-built-replaying-an-archive-backwards) | It needs every former value in the log, which costs each write. Not built |
| Find a gap's end by bisection | It needs no new field. But a node that copied a checkpoint keeps a stretch from the middle, which bisection misses. Each probe also waits 15 s for a node that is down |
| A request for the first entries after an index that a node has | It cannot lose a race with trimming. But nodes of 0.5.0 refuse the field, and a page would have to tell its start |
| **A refusal tells where the node's log resumes** | Chosen. Old clients ignore the field, and old nodes only fail to tell |
| Treat index 0 as a base that is always there | Retention, the schedule of bases, undo and billing would all have to know of it, and nothing would check it before an export |
| **Write the first base by replaying from nothing** | Chosen. It is an ordinary base, which must match the log's count and digest before it joins |

Nothing was timed. Neither change touches a read or a write, or the archive's version.

## How it works

`CURSOR_COMPACTED` carries `log_resumes_after`, and the client's search passes on the lowest. `GapFiller` asks there, and starts a file inside the gap.

The time at that file's start is unknown, and a search by time would take 0 for the earliest of all. So the start borrows the time of its first entry, and gets
the true one when the file before reaches it. That first entry may then prove to be a reset of the time, which must end a file, so it has a file of its own.
Starting after the first entry would have been simpler, and would have lost that entry.

A told index is up to 15 s old if a node is down, and a busy log may have been trimmed since. Following each answer would then never catch up.
So after a miss the filler first asks halfway to the gap's end, and works back from there.

The replay is tried once for each newest base, so that entries which do not lead to the digest hold up no other base.

## A wrong guess

The old test wanted `Archive.gaps` to end where the node's entries begin. That would claim moments to which no base leads. It now wants that of
`Archive.missingEntries`, and wants `gaps` unchanged.

## Tests

`GapFillerTest.anEntryIsMissingOnlyIfNoNodeEverHadIt` offers random stretches one after another, across restarts and resets of the time.
`MomentsTest` has the first base, and `ArchiverCrashTest` crashes at each step of both. `ArchiveTest` does both against real nodes.
Tests of lost pins now trim the log's first entry, or the replay would hide their failures.

## Details that the manual leaves out

These held for 0.6.0.

### The archive: gaps

If no node that answers within 15 s has the next entry, the archiver records a gap and continues from a new base. Moments inside a gap cannot be exported. It keeps every part of the gap that a node of 0.6.0 or later has, then or on its return, if its hashes lead to a node's present log or to a later part of the archive.

The first base, or the first after a gap, starts again if the archiver or its source is away for over ten minutes, or the source restarts. That leaves a gap, unless the archive gets all entries since an earlier base or the log's beginning.
