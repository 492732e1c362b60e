# A review of the speed work

This review is model-labelled. Its writer wrote none of the changes from `d2d0a343` on. It looked for lost data, wrong or stale answers, leaks between tenants, crashes and hangs.

## Found

| Bug | Kind | Found by |
|---|---|---|
| [`watch` skips changes when it resumes inside an entry with another filter](bugs/watch-counts-changes-of-another-entry.md) | Wrong answer | Reading, and then a test |
| [A small listener runs out of heap while it converts a store of 0.3.0](bugs/old-run-exhausts-small-heap.md) | Crash | Reading, and then real processes |
| [The old store's merge stops a listener before it can drop that store](bugs/old-stores-merge-delays-its-drop.md) | Crash | Its author; shown here by a test of the store |
| [Every large fault run fails for want of a log line](bugs/large-fault-run-misses-a-log-line.md) | Test rig | A fault run |

All four are fixed. Random inputs and faults found no bug in the product.

## Read

| Area | What was asked of the code |
|---|---|
| Groups, pages, hash indexes and the pool | Can a folder's hash collide, or a page be evicted half read, without a retry? Can a group's shape hold another bucket's bytes? |
| The write buffer, its copies for pins, and kept pages | Can a kept page outlive a write to its range, a split of a leaf, or a change of store? |
| Batches from frame to reply | Does one read's bucket, index or era speak for another's? Is a reused array still being read? |
| Globs, summaries, splits and filtered changes | Can a jump pass a match, or a quiet reader's cursor pass a change? |
| Copies, chains and the dropping of a store | Can a listener drop the last copy, or install a file that nobody checked? |
| Signatures and HTTP/2 | Can a cached key outlive its secret? Is any header looked up by a name that is not in lower case? |
| The tick, and routing by range | Does either affect which index a read needs? Does a tenant's map name other buckets? |

The Hadoop connector, archives in buckets, the proxy's configuration, `SourcePicker`, `Chains` and the old page format's codec were not read.
Isolation between tenants was only read: no run below used credentials.

## Compared with a model

A script, which is not kept, wrote random namespaces of 35,000 and 44,000 keys to four buckets whose names are prefixes or neighbours of each other. Keys of up to 1,024 bytes
mixed NUL, U+007F, U+D7FF, U+FFFF, U+10FFFF and runs of slashes. Records had six forms of etag, sizes of up to 63 bits, and tails on both sides of the overflow limit.
Pools were as small as 256 KiB, and buffers and runs up to 256 times smaller than usual.

Each cluster began with a voter and a listener of 0.3.0 beside a new listener. The old listener was converted, and an empty listener of 0.3.0 copied from a new listener. Then every node was upgraded.
The script compared stats, listings with odd delimiters, S3 listings over both versions of HTTP, globs, summaries, ranges, and pins held across writes. The second run also repeated
eight listings between single writes, to meet kept pages. None of 26,368 answers differed, and no node logged an error.

One round of the second run took 52 s, where the others took 6 to 20 s. A copy of 1.3 GB shared the cores and the disk during that run. The script retried refusals and timeouts silently, so a stall is not ruled out.

## Fault runs

The rig now also asks every node for summaries, globs and filtered changes, and checks them against the log. Each run had three voters, and all of its processes shared four cores.
So restarts were slow, faults were few, and writes once paused for 31 s when every voter restarted.

| Run | Seed | Build | Operations; prefix reads checked | Faults | Result |
|---|---|---|---|---|---|
| `--large`, 150 s | 510007035 | `673d0e1f` | 237,177; none | 10 | Every checker held. The run failed for the lost log line |
| `--large`, 150 s | 847229766 | `e9918e71`, with the store's fixes | 195,105; 5,514 | 12 | Passed |
| `--upgrade-from` 0.3.0, 90 s on each side | 587680981 | `68ddeae7`, with all four fixes | 613,777; 7,374 | 19 | Passed |
| `--large`, 110 s | 388155700 | `ddd5e9a5` | 160,556; 5,859 | 7 | Passed |

In the last two large runs, listeners learned key ranges and clients fetched the map, but no listener took a range into memory. That path has not met a fault here.

The outside case `lstore/conversion-without-progress-file-loses-keys` no longer set up, because its voter now converts the store itself. With a voter that sees one core, the listener converts as before.
Nothing else in the case changed. It holds, and so does its control.

## Suspected, and not tried

- Below format level 3, a listener assumes that its export in the old format takes at most twice its store. Keys with long common endings may take more, and nothing stops an export as the disk fills.
- A run ends once its keys and folders fill the writer's heap, even if it then leaves the folders out. Keys with hundreds of slashes of their own would therefore make many small files.
