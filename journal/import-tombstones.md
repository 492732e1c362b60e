# What an import may know of deleted keys

## The problem

Put a key, list it in a CSV file, delete it, and import the file: the key came back with a location that may have been freed, and the exit code was 0.
We had written that only tombstones for ever could mend this. That was wrong. An import need not know of every delete. It need only know
when it does not know, and refuse.

## The design

Each bucket can have one row that makes a claim: *every key deleted since this time has a tombstone*. A new bucket claims that for all time. A delete
that leaves no tombstone removes the row. `migration begin` makes the claim again from now on. An import's put names the claim and the tombstone that it saw,
and the leader fails the put if either has changed.

The first sketch had a flag that a delete *sets*. We turned it round, so that a missing row claims nothing. A restore, an archive, an upgrade and a rescue
are then all safe without a line of code, and the rows stay [outside the digest](row-kinds.md), where 0.3.0's backup tool and mirrors are not troubled by them.

A plain put reads nothing more. A delete or rename reads one more row, nearly always from the cache, and outside a migration logs one more effect in a bucket's whole life.

## What broke the sketch

These were found by reasoning, before any code.

| The sketch | What goes wrong | Now |
|---|---|---|
| An import's own deletes do not count | Import Tuesday's delete marker, then Monday's row, and the key is back. If they did count, a file's first marker would refuse its own later rows | A marker leaves a tombstone with its time, even on a free key |
| Overwrites set the flag too, to guard classes | Every put would read the row, and one overwrite would refuse all new keys. Tuesday's class could still be undone by Monday's file | A class changes only if the record's version is from before the migration, or with `--reclassify` |
| `--revive` also vouches for classes | A site that imports classes daily would pass it daily | A separate option |
| The flag stays when its bucket is removed | A row for every name, for ever; and a restore forgets them, so the whole bucket comes back | A Bloom filter in the settings, which backups and archives already carry |
| A row that is newer than a tombstone wins | The two times come from two clocks. With the store 2 s ahead, an object that lived for 1 s comes back | It is unsettled. A real later write would have been recorded |
| `finish` deletes a range | A write is bounded, and each step would pass over all that earlier steps had deleted. A retry is answered from two numbers, so a step cannot return a key | Tombstones are ordered by a hash, and a step returns that |
| A script runs `begin`, then `date` | A time in whole seconds can be before the begin | The command returns in the next second |

Only a run found the next fault. A bucket without deletes has no tombstones, so a batch reads none. But a marker at the start of the batch changed that state, and each
later put then asked for its tombstone in a round of its own. The write ran out of rounds, and the import timed out. A batch with a marker now reads them all first.

The filter sets five bits in one of 256 blocks of 2,048 bits. By calculation it mistakes about 1 new name in 100,000 after 10,000 removals, 1 in 300 after
40,000, and most after 300,000. A mistake only asks for a migration.

## Buckets that were removed below level 3

A cluster that removed a bucket below level 3 holds the same bytes as one that never had it. We first left this open, because doubting every missing bucket would refuse
first loads for ever. But the doubt has an end in time: a file that was begun at level 3 cannot list what was removed before.

The first entry of level 3 logs `removed-buckets/since`: 0 if the namespace has no past, and otherwise the entry's time. A new bucket's claim starts at that time, so
making the bucket by hand does not let an old file in. A restore [drops the setting](bugs/import-takes-a-lost-bucket-for-new.md), and so gets its own time. An entry below level 3 removes it, since 0.3.0 can have restored a newer backup.

Below level 3 the import reads the log from its first entry, and refuses if the log is trimmed or shows a removal. Reading it only when a bucket proved missing failed: that can be in a callback, which may not block.

The cost is that an upgraded cluster needs `--as-of` or `--revive` for each first load of a file without a time. As in a migration, the file's clock is believed.

## Own exports

A cluster's own export learns of deletes from the change stream, and no put can be conditional on that. A key that was written and deleted between the reading and the put came back.
Our first idea was to add the existing condition to those puts. That covers too little: the main use is undoing a mass delete, and such a bucket tracks nothing.

So the import begins a migration where a chunk has a free key in an untracked bucket, and finishes it at the end. The order matters: begin, note the keys' tombstones, read the stream, and put
on condition of what was noted. A tombstone that is read after the stream can hide a delete, and refusing every key with a tombstone would refuse a mass delete that happened during a migration.

It costs one more read for each 1,000 free keys. An import that is stopped leaves its migration on, and says so beforehand. Two other ways were not built:

- Have the operator begin the migration. That adds two steps to the runbook, and breaks 0.3.0's.
- Have the leader remember recent deletes, for a condition on an index. That leaves no state behind, but costs every delete something, and each election fails all puts in flight.

## Free keys below level 3

Without tombstones, a key that was written and deleted between the reading of the stream and the put came back, and the import only reported it afterwards. We had kept that because a refusal seemed to leave
two bad ways to undo a mass delete: the upgrade, which ends the way back to 0.3.0, and `--revive`, which checks nothing. We had overlooked a third.

| Option | Verdict |
|---|---|
| A batch conditional on something that any write changes | Level 2 has only `if_absent`, `if_match` and `if_version`, each of one key. A put and a delete leave all three as they were |
| Put a placeholder, read the stream, and replace the placeholder by its version | Readers see an object that nobody wrote, and a stopped import leaves it there |
| Put, read the stream, and delete what came back | The key is back meanwhile, and for good if the import is stopped |
| **Refuse, unless the operator says `--writers-stopped`** | Chosen. Unlike `--revive`, it keeps every check against the stream |

A missing bucket is refused too. Otherwise the refused run would leave an empty bucket, which the next run did not create and so may not fill.
Dropping the report after the fact was a mistake, since a false `--writers-stopped` then went unnoticed. The third option [now backs the flag up](bugs/untrue-writers-stopped-revives-keys.md).

## Passed over

| Option | Why not |
|---|---|
| Tombstones for ever | At 1,000 deletes a second, 31 billion rows a year |
| The time of each bucket's last delete, and no `begin` | It lets in more files, but makes the default depend on two clocks, and on the inventory being exact at its time. Amazon's documents say that theirs is only eventually consistent. It also logs a row with most deletes |
| A row's own time as the file's | It would spare `--as-of` for files of recent changes, but one wrong time would then let a key in |
| Reading the change stream, as for own exports | A delete of a key that is not yet imported is not in it, it does not reach back a day, and no put can be conditional on it. It remains the means below level 3 |
