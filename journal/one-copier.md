# One log follower and one copier

## The problem

The views and the meter each tracked their own place in the log. Views were built by an unpinned scan, while backups, exports and the archive's bases read one
pin on one node. A pin ends when its node restarts or runs short of disk, so a copy of two billion keys [could start again for ever](bugs/long-scan-starts-again.md).

## Options

| Option | Verdict |
|---|---|
| Pins that outlive a restart | Rejected. They hold a second copy of a changing store on a node's disk, and still die with that disk |
| Scan everything, then replay all changes since the scan began | Rejected. The log must reach back for the whole scan, which is the limit that we wanted to lose |
| Bring the covered keys to each page's index before adding that page, as the views did | Chosen. The copy is exact after every step, so it can go on at any replica, and it needs the log only from its last step |

`LogFollower` hands out entries with no gap or repeat. `Copier` scans ranges in parallel with `minIndex`, and passes on only the changes to keys that it has covered.
Views apply those at once. Backups, exports and bases spool them beside their file, in parts by key, and merge each part as it is written out and then delete it.
So the spool and the result together take little more room than the result.

## What is checked at the end

A spooled copy is compared with the log's count and digest at its end index, as a pinned one was. A view is compared only with the count. The digest covers whole
records, which no view keeps, and a change does not carry the inline body that it replaced.

## Slow databases

Deferring a build's changes makes it end when the database is slower than the log, but those changes are lost in a crash, and the build with them. So a build
defers only after an earlier one has lost the log. Either kind stands still while the database takes its pages, so [the mirror keeps the log for it](slow-databases.md).

## Costs

Every object is now written to the local disk twice. We have not timed that against 0.3.0. The archiver still reads changes [in its own loop](restructuring.md#two-aims-that-we-left).
It also stores whole pages with their cursors, and `LogFollower` hands out single entries. What the two share is about ten lines, so they stay apart.

## Details that the manual leaves out

These held for 0.6.0.

### The change stream: rules for a consumer

Nodes keep logs of different lengths, so the Java client asks every node that it may read from before it reports `CURSOR_COMPACTED`. Over JSON, you must do that yourself. The client waits 5 to 15 s for a node that is down, and shorter calls get `UNAVAILABLE` meanwhile.

### The change stream: scans that outlast the log

If reading a snapshot takes longer than the nodes keep their logs, follow the changes meanwhile, or use no snapshot, as Ledgerview does. A native `Scan` without a pin returns a page that is exact at its reply's index.
Keep a scan position P and a log index N, such that your copy holds exactly the objects before P as of N. Then repeat these steps:

1. Scan from P with `min_index` N. The reply names an index M.
2. Apply the entries after N and up to M, but only their changes to keys before P. `ScanPosition.of` gives a key's position.
3. Add the page to your copy. Set P to the page's `next`, and N to M.

You can commit after any step, and resume at any node. When `next` is empty, your copy is complete as of N.

A scan does not list buckets. To copy them too, call `ListBuckets` before the first scan, use its index as the first N, and apply every bucket change after it.

A `Scan` with `usage_only` returns just buckets, keys, sizes and storage classes, in under half the bytes. `UsageReader` unpacks it.
