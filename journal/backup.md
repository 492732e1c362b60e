# Backup and restore

## Problem

A backup must be exact at one index, taken under traffic, and restorable as a cluster that the old
one's nodes, cursors and sessions cannot be mixed up with.

## Options

- **A RocksDB checkpoint, fetched as a replica would.** The fastest, but it needs a node's
  credentials, carries old sessions and membership, and ties backups to RocksDB's format.
- **Export, then import through the write path.** It exists, for moving data. But it gives records
  new versions, and the cluster serves a half-filled namespace meanwhile.
- **A pinned scan through the public client, loaded offline by each voter.** Chosen. It needs only
  the right to read, and holds records in their wire form.

Only the third was built.

## Details

The restored store stands at the backup's index, with the digest of its records as the hash of that
position. So voters that were given different backups cannot accept each other's entries. New
versions start 2^40 above the newest in the backup, so that none repeats one that the old cluster
gave out after the backup was taken. The first leader adds [a random step](bugs/versions-repeat-after-second-restore.md).

The file is a standard LZ4 frame with block and content checksums. It was read through once before
anything was created, until [the bulk load](bulk-load.md) replaced that path.

One run on a busy 32-core VM, with a million keys of the benchmark's mix, TLS and JVM start included:
the backup took 7.0 s and 80 MB, and restoring one voter 4.9 s. 

At 50 million keys, on four busy cores, the backup took 129 s (70 s of CPU) and the restore 64 s, with the JVM flags of a short
command, which leave out the optimizing compiler. With those of `export` they took 93 s (45 s of CPU) and 53 s.

## Comparing with the log

With one row of 100 removed from a stopped store, `backup` wrote 99 and `restore --check` called the file whole: each counted only what it had
received. A restore then computed a new digest, which hid the loss for good. The pin now gives the log's count and digest. The command encodes each
record as the store does and sums the digest itself, so a fault anywhere between the disk and the file is caught. Having the node sum it would have
been cheaper for the command, and blind to the last part of the way.

At three million keys, on a busy machine, in two runs each: 11.3 and 11.5 s of CPU before, 12.8 and 13.4 s after. `restore --check` took 4.1 s of CPU
before and 4.4 s after.

## From a stopped node's folder

- **Copy the folder, and start a replica on the copy.** No new reader, but it needs room for two billion keys twice, and a starting node sets damaged
  parts aside where a rescue should read around them.
- **Open the store read-only, and lay the log over it.** Chosen. The log's changes go into a scratch RocksDB beside the backup, since half a gigabyte
  of compressed entries need not fit in a heap. Entries are taken only while the hash chain leads on from the store's position, so damage, voided
  entries and a half-done catch-up need no rules of their own.

A voter does not store its commit index, so everything after its store is reported as possibly unacknowledged, which overstates it: 187 entries in
the run below, all of them committed. Leaving them out would lose acknowledged writes.

After `kill -9` at three million keys, the voter's and the listener's folders each took 8 s, and gave identical files with the digest of a
backup taken while they ran.

Two guesses were wrong. A read-only RocksDB cannot refresh an iterator, which the cursor pool relied on. And the first test on real processes found a
killed listener's folder empty: nothing syncs a listener's log, and entries waited in memory until 256 KiB had gathered. They are now written within 100 ms.

## In parallel, and resumed

One thread copied 450,000 rows a second, which is 75 minutes at two billion keys, and a failure lost it all. Now up to 1,024 ranges are each
an LZ4 frame. Twelve threads write them to files of their own, and they are appended in order, so that a restore still loads sorted keys.
Interleaving pages would have spared that second write, and made every restore an unordered load.

A resumed backup must stay at one index. Bringing finished ranges forward from the log would survive the node's restart, but the log lasts four
minutes at 20,000 writes/s. A pin can be leased for ten, so the checkpoint names the pin, and a restarted node means starting again.

At 300 million keys it still copied only 650,000 rows a second from two cores, with neither side busy: each of two threads waited for its page, then worked on it. Syncing each
appended range of 25 to 70 MB also held up the log of a voter on the same disk, for a write p99 of 37 ms. With three threads a core and a sync every 4 MiB (`b610cd1`), it copied 1,150,000, and the p99 was
14 ms. The command's own cores are then the limit, at 1.4 µs a row: parsing 0.4, LZ4 0.3, the digest 0.25, encoding again 0.2. The voter takes 0.8 µs. Writing the pages' bytes as they come, and summing the digest from
those, might halve the command's share, at the price of a second parser for records. It was not built.
