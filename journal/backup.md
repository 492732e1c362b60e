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
gave out after the backup was taken.

The file is a standard LZ4 frame with block and content checksums. It is read through once before
anything is created.

One run on a busy 32-core VM, with a million keys of the benchmark's mix, TLS and JVM start included:
the backup took 7.0 s and 80 MB, and restoring one voter 4.9 s. 

At 50 million keys, on four busy cores, the backup took 129 s (70 s of CPU) and the restore 64 s, with the JVM flags of a short
command, which leave out the optimizing compiler. With those of `export` they took 93 s (45 s of CPU) and 53 s.
