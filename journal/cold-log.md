# A long log

**Problem.** At 20,000 writes/s, 512 MiB of log lasted 259 s, so a reader that was down for five minutes lost events. A day is about 180 GB.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Raise the retention | The heap holds 12 bytes an entry, 500 MB for a day of 500 entries a second. A start checks every record. Look-ups walk the list of segments. And a replica that is a day behind would replay 180 GB to build a smaller store |
| The same, with an index file for each segment, read on demand | Raft asks for an entry's term and hash on the core thread, and must not wait for the disk. Each such call would need an asynchronous twin, in the simulator too |
| **Leave Raft's log as it is, and keep what it drops for the change stream alone** | Chosen. A replica that is five minutes behind a very large store still copies it, as before. An explicit retention lets replicas replay up to the store's size |

The heap, the start and the choice between replay and copy then cannot get worse, since none of them sees the cold log. With 11,000 segments, which stand for
185 GB, opening the log took 136 and 206 ms against 11, on a busy machine, and kept 1.3 MB more heap. Those files were empty: a start reads only their names.

A read finds its place by walking the records' lengths from the segment's start. A cursor's hash is checked by the next entry's, which covers it.

Nothing depends on the cold log, so it has one rule for every fault: drop what no longer leads up to the log's base. Stopping the node for a bad block
of yesterday's log would cost more than it saves, since every other node has the same entries.

## The share

| Rule | Why not |
|---|---|
| A tenth of the disk | Eight nodes of a local cluster take most of it, and eleven fill it |
| All but a quarter of the disk | Whoever comes first takes everything. A disk that is over three quarters full of other data gives no log at all |
| **A tenth of what would be free without it** | Chosen. N nodes each settle at 1/(N + 9) of the room, without knowing of each other, and all give way to real data |

The cold log reaches zero 1 GiB before the log proper starts to shrink, so [the reserve](disk-reserve.md) works as it did. Age goes by a file's
modification time, which spares reading it. A wrong clock can thus cost one node its cold log.

## What it does not do

A node that copies a checkpoint loses its cold log, which no longer joins its log. Replacing every listener in a day leaves only the voters' logs, which
`ChangeStream` does not ask while there are listeners. The archiver asks every node.

## Details that the manual leaves out

These held for 0.6.0.

### How a node protects its disk and memory: the cold log

By default the cold log takes a tenth of the space that would be free without it, counting only space more than 2 GiB beyond the reserve.
It is not read at startup, and takes about 100 bytes of heap for each 16 MiB.

A node that copies a checkpoint moves its old log into the cold log.
Each of its files names the membership in force, and is served only as far as that and the cluster's eras prove it committed. It is not included in the log's reported span, and it is deleted first when space runs low.
For a day after a start or such a move, nothing is deleted because of its age.
