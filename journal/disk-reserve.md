# Keeping a reserve of disk

Replicas hold the same data, so equal disks fill together. The log is trimmed only behind a flush, and a flush needs room, so a
full cluster could not free its own log. `DiskSpace` now holds every rule about free space, and hands the replica a `DiskAllowance`: how much
log to keep, when to flush, and whether the node is short. The leader learns who else is short from the relay directory, so nothing is
logged, and it works at format level 1.

## The size of the reserve

The first reserve was a quarter of the disk, up to 1 GiB. `SmallDiskTest` (96 MiB disks, bodies of 4,000 random bytes) refuted it twice:

- A voter went from not short to 0 MiB free between two measurements, 100 ms apart, and stopped. The likely cause is a compaction,
  which rewrites all of a small store before it frees anything.
- A listener was short at 34 MB of data. Its merges also rewrite a small store whole, so its free space dips with each flush.

So the reserve is a floor plus the store's size, up to 2 GiB, and a dip of under a second is overlooked. A small disk therefore holds
well under half its size. The test's bound on what must fit went from two fifths of the disk to a third, which is still more than the
26 MiB that fit by the same sum if the log is never trimmed. The 2 GiB is reasoned from RocksDB's first level (eight files of up to 128 MiB, over
256 MiB), and has not been measured on a large store. A longer merge near the limit can make a node short for its duration.

The test then failed in two runs of seven, with new keys refused at 27 to 29 MB. We guessed at a merge that outlasted the second. A listing at
the moment of the refusal showed otherwise: in one measurement, a compaction of a 26.6 MB store took free space from 41.7 MB to 9.0, under the floor
of 12.6, and a dip under the floor was never overlooked. Now only the floor's last quarter counts at once.

On a loaded machine it went on failing, in two ways. A merge did outlast the second, and new keys were refused at 28 MB. And voters ran out of room: they turned
short with 44 MiB free and 32 MiB of tables, but 10 MB was still unflushed, so the next compaction rewrote 43. Overlooking a second had also let that second's writes in.
Both came from guessing by time what can be measured. The log beyond the flushed index now counts as store, and what unfinished merges have written counts as reserve
in use. Files that a pin or a checkpoint holds are not excused, since no merge will free them.

That made the test fail every time, at 27 MB. Printing each measurement showed free space falling by 32 MB while the store's files had not grown at all: RocksDB claims a
compaction's whole output with `fallocate` before it writes a byte, and a file's length does not show that. This was also the sudden dip above. It is now switched off.

A share of the disk, such as 5%, was rejected: it refuses writes with 50 GB free on a terabyte.

## Who can stop new keys

| Rule | Why not |
|---|---|
| The leader's own disk | Listeners with smaller disks all die, and reads with them |
| Any node | One bad disk among 25 stops the cluster |
| The leader, the quorum, or most listeners | Built, and removed in `39c897c`. It broke P1: a sole listener's disk stopped all new keys |
| The leader or the quorum | Chosen. A leader that alone is short hands over after 2 s. Listeners whose disks are too small all stop, and the voters then take the reads |

The refusal is `UNAVAILABLE` with a cause, and not a new code, so clients of 0.1.0 still know that nothing happened. It comes after the
check for retries, so a write that was taken keeps its answer.

## Getting space back

Deletes free nothing in a write buffer or in RocksDB's first level, and no new keys come to push them down. A short node
therefore flushes every second, and compacts at one file. The ballast covers another program taking the reserve. It is written only under
4 GiB free, since most nodes never need it. A program that keeps writing takes that room too.

Refilling a listener from short voters failed the test twice more. The listener's first merge found no room beside the checkpoint that it
had just converted, which it kept for 5 s. And deletes freed too little on the voters for two minutes, while a kept checkpoint and idle
RocksDB cursors could both hold replaced files; which one did was not isolated. A short node now drops both.

## Details that the manual leaves out

These held for 0.6.0.

### How a node protects its disk and memory: freeing disk space

| Free space | What the node does |
|---|---|
| Within 1 GiB of the reserve | The cold log is already gone. The node shortens the recent log, down to 64 MiB. |
| Within 512 MiB | It drops checkpoints whose receivers have made no progress for 5 s. |
| Within 340 MiB | It ends tenants' pins, and pins that nobody has read for 10 s. |
| Within 128 MiB | It ends all other pins. It drops a checkpoint that a listener has been copying for a minute, and gives each further attempt twice as long while 512 MiB are free. |
| Below the reserve | It reports that it is low on space, and a leader hands over. |
| Below 256 MiB | It deletes `quarry-meta.ballast`, a file of 32 MiB that it wrote when free space fell below 4 GiB. |

On a disk smaller than 8 GiB, these sizes shrink in proportion. The node spares a checkpoint or pin unless dropping it may free at least 64 MiB and at least half of the shortfall.
A cluster that is full of live keys can therefore still be copied and backed up.

On a listener, a pin keeps the files that merges have replaced. When those files exceed 1.25 times the store, at its largest among now and the pins' starts, plus 1 GiB, the listener ends its oldest pins.
It ends all pins if a merge would leave less than 1 GiB free, and also less than the pins hold.

### Deploying: disk space

The cluster **refuses new keys** unless its leader and a majority of the voters have room. A write that creates a key or bucket, or lengthens a record by over 64 bytes, then gets `Unavailable`. Reads and other writes still work,
but only 100,000 [HTTP writes with an idempotency key](../docs/concepts/retries.md#retries-over-http) in 15 minutes, not counting those that delete data.

The reserve does not cover catching up. A node keeps its old store while it copies a checkpoint, and a listener needs up to 2 GiB more to convert a voter's store.
A listener without that room deletes its old store first, [if that is safe](../docs/concepts/histories.md#when-all-voters-go-back-to-old-disks). Otherwise the node waits.

### Deploying: the log's length

`--log-retention SIZE` sets the total instead, with no limit on age. The recent log then takes up to 512 MiB or the store's size, whichever is larger. A day of 20,000 writes/s takes about 180 GB.
