# Nodes run only beside 0.5.0, and older programs only read

## The problem

Release 0.5.0 ran beside 0.3.0 and 0.4.0, and served at format level 2. A model-labelled triage found twenty known ways to lose data or answer wrongly that needed such a program or level.
The branches sat in the write path, the greeting and the checkpoint copy. [The earlier step](old-releases.md) had removed level 1 in the same way.

## A cluster below level 3

| Option | Verdict |
|---|---|
| Set the oldest level that is served to 3, and change nothing else | A trial voter joined a cluster of 0.5.0 at level 2, won an election, and raised every voter to 3, which cannot be undone |
| Refuse to open a folder below level 3 | The data of three releases would not open, and an emptied folder is at level 1 whatever its cluster's level is |
| Ask the voters at the start | Needed, since it leaves the folder unchanged. Not enough, since no voter may answer |
| Also close each link to an older node, unless one of its ends has stored level 3 | **Chosen.** A node of 0.5.0 names its level before any other message, so our node gets no vote from such a cluster |

A majority that is started on this release while it cannot reach the remaining old voter does raise the level. That is a stopped upgrade, as far as any node can tell.

The leader answers nothing until level 3 has committed. It used to detect the raise from level 1 by the history id, which a log at level 2 already has. It now compares levels.

## Older programs

| Option | Verdict |
|---|---|
| Refuse them at the greeting | Simplest, but jobs embed the client only to stat and list, and the node confirms each such read itself |
| Refuse a request only if its data is new to the program, as 0.5.0 did | It took a table of fields, a mark on each request and checks in scans, changes and puts, and still missed an import's rows without times |
| Refuse by the kind of request | **Chosen,** as `OldPrograms`, in 50 lines. Release 0.4.0 keeps everything until level 4, so that installing this release stops no job which 0.5.0 served in full |

Releases 0.4.0 and 0.5.0 both read up to level 3, so `Release` compares their names by order.

### Telling the operator first

Each node keeps the latest 100 callers that level 4 would refuse, and `upgrade` collects them from the statuses. Logging them would survive restarts, but it would add writes for reads, and a listener cannot write.
The cost is that a node forgets its list when it restarts, so the manual tells operators to wait for their rarest job. A caller that was mended stays listed with its age, and the operator confirms with a flag. We did not guess a time after which a job no longer counts.

## Level 4

`FourthLevelFields` freezes the request fields of 0.5.0, so a new field needs level 4 without being listed. Raising `NEWEST` alone would have broken three things: clients of 0.5.0 counted as old, every field of level 3 was refused, and a listener's folder got a version that 0.5.0 refuses.
The last was not in the plan. With it mended, a listener now goes back to 0.5.0 on its own folder, where earlier releases needed an empty one.

## Which new fields a request may lose

A client leaves the optional fields out for a node of 0.5.0. At first every new field was optional, and two of them changed a write when they were lost.
A delete marker without `if_deletes` deleted its key although the migration had ended. `BeginMigration` without `of_new_bucket` began a migration in a bucket that existed.
Both now need level 4. Serving them at level 3 under a new leader was rejected: it takes a third class of field, and an import would then work or fail as the leader moved.

We also expected a write of 0.4.0 that is retried across the raise to be refused after it took effect. That client's `ReplyOutcome` turns any such refusal into an unknown outcome once an attempt is in doubt, so nothing needed mending. This comes from reading its source, and was not run.

## Tests

- The writer of old runs moved from the product to the tests, which still need stores to convert.
- The simulator plays levels 1 and 2 only before it stops the cluster to upgrade, and level 3 as a rolling upgrade. Those early nodes log an old release's memberships but this release's rows, so only the fixtures show old rows.
- The fixture in mid-survey was made with `-Xint`, which slows the survey enough for a script to kill the node between two steps. It has 150,000 keys in 420 kB.
- `UpgradeTest` could fail by chance in two ways. A client with the default timeout ran out of time on crowded cores, so its clients now wait two minutes, and a failed call still fails it. It also asked for the upgrade beside one old listener, which the leader may not have heard from; `UpgradeRefusalTest` does that after it has seen the leader list the listener.

## Details that the manual leaves out

These held for 0.6.0.

### Upgrading

If it reaches no voter, it starts, and refuses each old node that it meets. It never raises their level.

### Upgrading: a stopped cluster

- A listener converts its store before it is `ready`. That takes 200 MiB of spare disk, or from 0.1.0 room for a second copy, and about a minute for every 50 million keys on two cores. A store of long hexadecimal paths can grow.

### Upgrading: older programs

The refusal is `INVALID_ARGUMENT`, and says what to upgrade. It covers such a release's `backup`, `export`, `import`, archiver and mirror. A client of 0.4.0 reports an unknown outcome instead, if an earlier attempt may have taken effect.

### Upgrading: node by node

Until step 5, an audit starts again under a pin if an inline object is removed while it runs.

### Upgrading: a stopped cluster

- The leader counts each bucket while it serves. Until then, the bucket shows no totals, and setting a quota gives `Unavailable`.

- From level 1, the leader also adds up to 4,000 stored storage classes to the known ones, and accepts any class meanwhile. Check `storage-class list` afterwards, and delete old copies of the voters' disks.
