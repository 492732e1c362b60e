# Readers name the kinds of change that they know

## The problem

One flag, `object_model`, admitted every kind of change. The mirror took anything but an upload for a current object, the bills counted any kind's bytes, and the copier skipped what it did not know.
So the first old version or delete marker in the stream would have been miscounted, with no error. This was found by reading.

## Options

| Option | |
|---|---|
| Another flag for each feature | Each needs its own refusal, and forgetting one is silent |
| The reader names a format level | Level 4 gains kinds while it is open, and a new jar would raise the level for code that has not changed |
| Readers fail on an unknown kind themselves | Readers of 0.5.0 and JSON programs do not |
| **The reader lists kinds, and the node refuses at any other** | Chosen. An empty list means the six kinds of 0.5.0, for good |

Each streamed row's codec must now say which kind its effect is, so the refusal needs no further code for a new kind. Only the kinds of level 3 may be hidden from a reader without the object model, which `ChangeKindsTest` holds fixed.
A node of 0.5.0 is not sent the list, so the Java client checks each page as well.

`RowChanges`, `BilledKinds` and `Copier` switch over every kind, and stop compiling when one is added. `SourceReader` must then name it.

The check adds a pass over each entry's effects for each reader. It was not timed.

## Details that the manual leaves out

A native page lists the entries that changed nothing in `time_entries`, with only their index, time and hash, except for a filter or a tenant's credential.
With a credential for all buckets, `fullEntriesAfter` returns those entries, the object count and digest after each entry, changes to `settings`, and each new bucket's `created_ms`.
