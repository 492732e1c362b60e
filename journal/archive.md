# The archive

**Problem.** There was no way back to a minute before a mistaken delete, and no record from which to prove a bill. The archive must survive a kill at any
step, and give any index of two billion keys in a small heap. All figures are from shared cores with a load of four to seven times their number, so
CPU times mean more than wall times.

## What makes a byte part of it

| Option | Why not |
|---|---|
| A file for each second, and the folder's listing as the truth | Five million files at the default retention |
| Append-only files, with a torn end found by its checksum | A flipped bit in the last block looks like a tear, and a deleted last file like an earlier stop. In a small archive the last block is most of it |
| **Append-only files, and a manifest with each one's durable length** | Chosen. It costs two more syncs a second. Recovery needs no judgement: within the lengths every fault is damage, and beyond them nothing counts |

The manifest is rewritten each second, so files are large: one for each base, or 4 GiB. It holds the retention too, or a start without the option would
delete a year that an earlier start had asked for.

`ArchiverCrashTest` takes the folder before every sync, as five kinds of crash would leave it, and resumes each. It passed at first. Each of seven
removals makes it fail: the sync of a block, of a new file's folder, of a base, and of a base's rename; cutting back to the durable length;
deleting leftovers; and writing the manifest before deleting.

## Compression

The same 612,000 changes of the benchmark's mix, in the archive's own blocks, on one thread:

| | Bytes a change | Pack, µs | Unpack, µs |
|---|---|---|---|
| None | 196.5 | | |
| LZ4, as in backups | 107.6 | 0.34 | 0.08 |
| Deflate 1 | 82.6 | 2.13 | 0.62 |
| Deflate 6 | 74.9 | 6.78 | 0.69 |
| Zstandard 1 | 74.9 | 0.59 | 0.20 |
| **Zstandard 3** | 71.9 | 0.99 | 0.20 |
| Zstandard 9 | 68.1 | 4.62 | 0.23 |

We first chose Deflate 1 (`ca7c4b9d`), to spare a native library, since it took only 0.11 of a core at 20,000 writes/s. That was the wrong rate to judge by.
A bulk load of 187,000 keys/s left the archiver 40 s behind, at 3.0 µs a change, of which packing was two thirds. Zstandard replaced it in `4226565e`; the
load was not repeated. On that load's changes it saves only 3% of the bytes. Columns, or leaving out `before`, would save more, but a
page in the stream's own form lets Ledgerview read the archive as it reads the log.

## Replay

| Ten million changes | A second of the calling thread | A second of all threads |
|---|---|---|
| Into a scratch RocksDB, and then iterated | 580,000 | 330,000 |
| **An external merge sort, merged with the base** | 959,000 | 348,000 |

The two cost the same CPU time, so we kept the sort for its other merits. It can combine a key's changes by any rule, its files have no names and so never
outlive a kill, and it keeps RocksDB out of Ledgerview. The RocksDB replay was a throwaway program. A fifth of the sort's CPU time is garbage collection, which
rows packed in one array would cut; that was not tried.

A replay is compared with the log's count and digest, which every archived entry carries. The digest cannot be rolled forward from the changes alone, since `before`
has no inline body.

## Bases

A base is a backup from a listener. Merging the old base with the changes would spare the cluster, but a gap needs the other way in any case, and an
independent copy is what `--verify` compares the changes with. It is copied on one thread and is not paced: a listener drops a pin that keeps too much disk,
so a slower copy might never end.

## Undoing a delete

The first plan was to export the bucket as it was, and import that. But it also brings back what was rightly deleted since, and the old name of every renamed
key, which then shares its data with the new one. And it misses objects that were written and deleted during the incident. So `--deleted` replays to the archive's
end, and keeps a key only if its last change is one of the chosen deletes.

## Not done

One bucket's export reads a whole base, 30 s at 50 million keys and so about 20 minutes at two billion. A base's ranges are separate LZ4 frames, so an index of
their offsets would cut that to seconds.

## Details that the manual leaves out

These held for 0.6.0.

### The archive: running it

It remembers `--retention` (62 days by default) and `--base-interval` (one day). More bases make exports faster, but take more disk. Expired files go two or three intervals later, and age only while an archiver runs, so a wrong clock cannot delete them.

- If a node has the cluster's first entry, it also copies the log from there, into up to a quarter of the free disk, so that the first bill can be proved. Exports still begin at the first base.

### The archive: export and restore

Each command compares its result with the log's object count and digest, except that `--deleted` relies on checksums. It needs at most 1 GiB of heap, and disk for twice the changes since the nearest base.
`export` and `backup` use FILE's folder for that. `restore` and `--verify` use `--scratch DIR` or the temporary folder, where `restore` also needs room for a backup.

### The archive: verifying and copying

If that took over one base interval, repeat it at once, since files may have expired. They can go sooner after a shorter `--retention` or a failed write.

### The archive: export and restore

`--time` and `--until` refuse a time that the voters doubt, or that the archiver's clock has not confirmed, [as for bills](../docs/guides/ledgerview.md#wrong-clocks). The error then names indexes: use `--index`, with an `--until` after the reset.

### The archive: running it

The archiver needs a `read` credential for all buckets. Run it under a supervisor, on a machine that is no voter, and on a disk that supports hard links and that no node uses. Its files contain every key and inline body, so only its user can read them.
