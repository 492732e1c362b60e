# Exact totals and quotas for buckets

## The problem

A hard quota had to be built from a counter key in each batch. It was exact, and cut 250 writes/s to 22, since every writer raced for that key. A quota that polled
Ledgerview let in 1,019 objects against 1,000. A bucket had only a name and a time, so a reused name could not be told from the old one.

## The design

One thread decides every write, and has each old record at hand. So it can keep totals with no lock and no retry (`BucketAccounts`).

| Row | Scope | Holds | Why there |
|---|---|---|---|
| `v` | Replicas | Id, objects, bytes | Every bucket has one. As data, it would have changed every cluster's digest, and made snapshots refuse 0.3.0's tools even where nobody uses these features. `Loader` works it out again |
| `c` | Data | Owner, quotas, a copy of the id | Only an updated bucket has one. So a restore keeps the ids of updated buckets, and gives the others new ones |
| `d` | Data | Opaque settings | A 20 KB policy stays out of what writes read, and out of the change stream |

The leader holds the totals in a map, and [logs a bucket's row only now and then](#logging-totals-rarely). Bytes have 128 bits, since two legal sizes can overflow 64.
An id is drawn from the counter of versions, which already survives restores and old disks. So a new cluster's first version is now 2.

A refusal is `ACCESS_DENIED` with a cause. A client of 0.3.0 takes a new code for an unknown outcome, and `PRECONDITION_FAILED` would tell an `ifAbsent` writer that its key exists.
`BUCKET_UPDATED` goes only to readers that ask for it, even among those of full entries: an old reader might take any unknown kind for a delete.

These were rejected on paper:

| Option | Why not |
|---|---|
| Each write reads and puts the row, like any other | A row for each write even in one bucket, and two more entries in each read set. One such entry [had cost 400 ns](one-class-for-each-write.md#cost) |
| The id in the bucket's own row | That row cannot be replaced, so old buckets would get none, and 0.3.0's tools would call the store damaged |
| Each replica adds up the effects as it applies them | It would log nothing. But a read needs totals at its view's index, so each view needs its own map, and the store a journal of them. **A form of it was built later** |

## Counting after an upgrade

`UsageSurvey` holds no snapshot. The row says below which key the bucket is counted, and writes below that key keep the totals true. A step adds up the next 65,536 keys in one view,
adds the changes that were decided since that view, and logs the new position. Until a bucket is counted it shows no totals and takes no quota, so no quota is ever inexact.

The first version had each step wait until the last was applied. By reading, an idle leader would then have made one step for each tick of its log. A step now starts from the position in memory.
No setting records that the survey has ended: each new leader looks at every bucket's row once.

`TotalsAfterUpgradeTest` does this to 400,000 objects that 0.3.0 wrote, under 16 writers. The survey's speed on a large store was not measured.

## The cost of a row in each entry

**It is not free.** We guessed that an entry's writes would share a few buckets. But the benchmark has a bucket for every 25 keys, up to 40,000, and an entry has about 26 writes. So nearly every write logs a row of its own.

One voter, one listener, Ledgerview and `bench` shared four cores of a busy machine, for each of two builds. The builds took turns of 20,000 writes/s, about 160,000 writes with the warm-up.
The figures are milliseconds of processor time in three turns. The later build also had the other commits of that half hour.

| 1,000,000 keys | Before | After |
|---|---|---|
| The voter's `decide` | 1,781, 1,732, 1,707 | 1,909, 1,833, 1,789 |
| The voter's `apply` | Under 673, 617, 567 | 689, 603, 592 |
| The voter's `request`, which did not change | 954, 916, 905 | 915, 906, 853 |
| The listener's `core`, which applies | 1,680, 1,544, 1,498 | 1,664, 1,546, 1,548 |
| Bytes for each entry | 3,220, 2,942, 2,921 | 3,617, 3,342, 3,424 |
| Megabytes of log | 18.6, 18.8, 18.8 | 20.7, 20.8, 20.8 |

So deciding takes about 6% more, or 0.6 µs for a write, and the log grows by 10%, or 12 bytes for a write. Applying rose by 0 to 4%. The threads that did not change were up to 8% faster in the later
build's turns, so the true costs may be that much higher. The turn that loaded the keys cost `decide` 3,416 ms before and 4,382 after, while `request` went from 2,654 to 3,356; it includes the JIT's warm-up, and was run once.

An earlier run on 300,000 keys logged the rows unsorted, and also when nothing had changed. Its log grew by 11.7%, against 10.6% now. The two changes were not measured apart, and the key counts differ.
That run also measured 50,000 reads/s, whose path did not change. The listener's `request` threads took 2,495, 2,709 and 2,134 ms before, and 2,395, 2,353 and 2,158 after.

A new leader's first write to each bucket takes a second round of reads, for the rows `v` and `c`. The leader forgets all accounts once it has more than 131,072. Neither was measured,
and nor were peak writes or latency.

## Logging totals rarely

The leader now logs a bucket's row once it has lagged for 16 changes for each bucket in use, and at most 524,288. Each replica notes what the effects of an apply step add, by bucket, in one row `y` of its own store (`UsageJournal`).
It looks nothing up to do so. A bucket's totals are its row and the notes since that was logged. The notes are in the same atomic write as the effects, so pins, crashes and checkpoints need no code for them.
The leader logs a horizon, below which replicas delete their notes. A bucket that is still being counted is logged in each entry, as before, since replicas cannot tell which of its changes count.

| Rejected on paper | Why |
|---|---|
| Every replica keeps all totals in memory | A cache miss for each effect on every listener, memory for each bucket, and a version of the map for each view |
| Only voters keep notes | A listener that has restarted could give no totals until the horizon had passed its start |
| Count small buckets when asked | A cold bucket costs disk reads, and the leader still has to learn when one stops being small |
| A fixed ring of notes, with no horizon | The leader would have to log each row by a deadline, even a new leader that has yet to read that row |

The same method as above, on a busier machine. Each turn has about 160,000 writes. The later build also counts blobs, which these buckets do not use.

| 1,000,000 keys, three turns | A row in each entry | Rarely |
|---|---|---|
| Megabytes of log | 20.5, 19.8, 19.6 | 18.9, 18.1, 18.1 |
| The voter's `decide`, ms | 2,220, 1,484, 1,626 | 1,970, 1,501, 1,651 |
| The voter's `apply` | 879, 508, 556 | 725, 456, 517 |
| The listener's `core` | 1,994, 1,315, 1,391 | 1,690, 1,234, 1,407 |
| The voter's `request`, which did not change | 1,031, 650, 697 | 961, 698, 762 |

The log is 8% smaller, where 9% would be all of the cost. With 40,000 buckets, about one write in 14 still logs a row. Against the unchanged `request`, `decide` fell by 5%, 6% and 7%, and the listener's `core` by 9%, 13% and 7%.
The raw times show no gain in two of the three turns, so these shares are rough. The leader still looks up an account for each write, which quotas and counted blobs need.

The price falls on those who ask for totals. They run on a worker and take turns, and a node's first one reads all the notes, about 10 MB. So does each page of buckets under a pin, and so does a new leader before its first write.
None of the three was timed on a running cluster.

The first version always waited for 524,288 changes. With one bucket and a few keys, the notes were then most of the store, and `CatchUpTest` could not copy it over its slow link in time.
The wait now follows the number of buckets in use. The table above is from the first version; with 40,000 buckets both reach the same limit.
