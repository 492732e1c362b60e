# Catch-up

## One checkpoint, with no hold on anyone's log

A 50-million-key checkpoint can take longer to copy than the log is kept. Systems that ignore this copy for ever, and
those that hold the source's log fill its disk when a receiver stalls.

The plan was to fetch a manifest, and then spool the log from its index. That still needs some node to hold that index
when the spool starts, and in a crowd the parent is empty too. So we turned it round: a node first restarts its log at a
committed entry and joins the tree like any other, and then takes *any* checkpoint at or past that entry. The spool is
the ordinary log, "needs a checkpoint" is just "the log starts after the state ends", and a crash at any step leaves
nothing else to remember.

A voter does the same, with Raft suspended. We considered letting it acknowledge while it spools, since its log is
sound. But two such voters of three could then commit a write whose history only the leader has. Suspension had its own
trap: if the leader dies, the only voter with the data may not know that it is committed, and cannot be elected alone.
So a voter's request for a checkpoint also tells the source of that commit.

## A crowd

Figures are from the model in [read-checks.md](read-checks.md): a 400 MiB checkpoint, 48 MiB/s from each source, and two
receivers to a source (`ScaleStudy crowd N 8 4 1000 150 400000 1`).

| Empty listeners | A node serves once it has installed (90a3cfe) | It passes on what it has so far (58db762) |
|---|---|---|
| 1 | 9.9 s | 9.9 s |
| 20 | 37.9 s | 19.3 s |
| 995 | 106.9 s | 20.7 s |

Filling in rounds costs a whole transfer each time the sources triple. Passing on costs one transfer at half rate, for
any number. It needed three things: the storage reads staged files, a busy source names its receivers so that an asker
walks down to a free one, and a parent gives its children a restart point some seconds old, so that one checkpoint suits
all of them. A stalled download is not offered, which breaks any loop of receivers.

## A test that failed

`aReceiverThatCrashesGoesBackToItsSource` failed at first, for two reasons. A listener synced its log only every 4 MiB,
so a crash could cut the spool short of what the others still held, and the half-copied checkpoint no longer joined it.
And a restarted receiver asked its parent before the directory had told it where its old transfer was. The spool is now
synced after each batch, and the receiver waits for the directory.

## On real processes

One run each, on a busy machine, with no wrong or failed answer. At 2 million keys and 20,000 writes/s, an emptied
listener served again after 8.0 s and an emptied voter after 5.5 s, each with one checkpoint of about 150 MB. With
sources limited to 16 MiB/s, eight emptied listeners took 35 to 39 s for about 250 MB each. One transfer at half that
rate takes 30 s; two followers sent two copies each, and two listeners passed on the other four. A receiver killed at
62 MB went on from there. When its source was then killed two seconds into the resumed copy, it did not wait for it, and
started again from another.

## Replay or copy

While the log was still whole, empty listeners replayed it: 241 real ones took 188 s, against 58 s with a checkpoint.

The exact choice would compare the missing log with the size of the state, which the tree does not know. But a whole log is
hardly smaller than the state that it built (192 MB against 188 for three million keys), so a listener now copies if that
skips more of the log than it has, and more than a sixteenth of the retention (def233f). A log that has been cut is
still replayed, since the state may be many times larger.

One empty listener on one core, with three million keys, no traffic and a busy machine; two runs of each:

| | Ready, with all records in memory |
|---|---|
| Replay | 18.5 and 21.3 s |
| Checkpoint | 16.3 and 17.7 s, of which 5 s until it was installed |

So one listener gains little, since it then reads every record into memory. The gain is expected in a crowd, which we have
not run again here.

## A copy that never began

At `85b6248` a source read its checkpoint twice before it sent a byte: once against RocksDB's block checksums, and once for a
checksum of each file. At 250 million keys that took 24 s. A receiver left after 600 s without a chunk, and the source dropped
the unused checkpoint a minute later, so at two billion keys on a slow disk nothing ever arrived.

| Option | Why not |
|---|---|
| Count "preparing" as progress | A source whose disk hangs would hold its receiver for ever |
| Have RocksDB keep a checksum of each file | Tables written by 0.1.0 have none, so the slow path would stay |
| Cache the checksums beside the tables | More state to keep in step, and the first copy is still slow |

A table needs no second checksum: its blocks have their own. The file's checksum had two jobs, to detect damage and to name the
file for a resumed copy. At level 2 the last 16 KiB name it, since they hold its unique id, and the receiver checks the blocks,
file by file, while they are still in its page cache. That also removed the receiver's pass over everything before the install.

The source no longer finds its own rot first. So a receiver's report of damage makes it read the checkpoint, and condemn its store
if the report is true. Without that it would hand out the same bad table for ever.

At level 1 a receiver may be old, so the source still reads first, but once. Each source then gets twice the time of the last.
With the limit fixed at 600 s, two of the three stories in `aSourceMayTakeAnyTimeToPrepare` fail.
