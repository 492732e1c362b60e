# A review of the archive, the cold log and bills

This review is model-labelled. Its author wrote none of the code, read it at `3f440a5e`, and tried to build schedules that give a wrong period, a silent
estimate, a gap or repeat in an archive, or a wrong export. It found no wrong or changed closed period. Each of the first three findings has a test that fails without its fix.

## Findings

| Finding | Fix | Test |
|---|---|---|
| **An export or restore by time was wrong after `reset-time`.** A file ended only where a block's last time was below its first. A reset in the middle of a block left times that fall within a file, and the search stopped at the clock's jump, without the later writes. An archiver that catches up puts hours of a quiet log in one block | The entry that sets the time back ends its block and its file | `ReplayTest.timesAfterAResetInTheMiddleOfABlockAreFound` |
| **`verify --archive` called sound periods damaged.** After a change dated in the future and a reset, it took that change for one of each later period's own, until the next write. The verifier had no test below the level of processes | A reset also takes back the time of the last change | `PeriodVerifierTest`, which compares it with the meter over random jumps and resets |
| **With two voters up, a stopped or slow wall clock stalled the log's time**, and `status` named the right clock as the wrong one | [Acks carry what a wall clock has lost](log-time.md#two-clocks). Where a machine's monotonic clock is slow too, nothing can be proved, and `status` says so | `VoterClocksTest` |
| `--time` refused what `date`, Python and psql print, such as `+0100` or a space for the `T`. A year of nine digits gave a stack trace | It uses the parser that `import` does | `TimesTest` |

## Tried on paper, and found sound

| Schedule | What stops it |
|---|---|
| **The meter** | |
| A crash, or a write with an unknown outcome, between any two stages and the commit | The next load discards what is staged, and that counts as a write |
| A paused mirror wakes after another has loaded, staged or committed, with any period length | Each write compares the counter and the index |
| A read fails while an entry waits for its periods to be staged | Reads come only after a page is used up, so a flush never names an entry that is not applied |
| The archive ends inside a page, or grows while it is read | Entries are filtered by index, and the hash is compared on entering the archive and on leaving it |
| A gap follows a gap, or a restart follows the first | Accounts go by measured time, which stands still. Nothing is committed until an entry tells the time |
| A new database reads a restored cluster "from the beginning", and takes it for empty | A restored log starts at the backup's index, so index 0 is refused |
| The old cluster's mirror goes on after `adopt` | `adopt` raises the counter, and the next look compares the cluster's id |
| A limited credential sees only some buckets | Ledgerview refuses to connect with one, and nodes refuse it the archiver's full entries |
| A length changes to a longer or a shorter one, or a period crosses a month's end | The open period ends at the next multiple. `bill` names what no period covers |
| **The archive** | |
| A kill between a block, its sync and the manifest; or between a base's rename and the manifest | The manifest is the only position. The rest is cut off or deleted |
| A base is copied ahead of the changes, and then a gap passes it | A gap cancels the copy, and an unfinished one is taken up only if its pin is after the gap |
| Retention runs with one clock ahead, after a gap, or before a new base is whole | It goes by the earlier of two clocks, and keeps the newest base that is old enough with all that follows |
| A key is written, deleted and written again across runs of the sorter | Both ways of combining changes are associative, and runs merge oldest first |
| **The cold log** | |
| A checkpoint restarts the log, and the power fails before the cold files are gone | A start keeps only what joins the log's base by index and hash |
| A segment holds voided entries, or is read while it is linked or trimmed | Its name bounds it. A failed read is retried by the reader, and never skipped |

## Tried on processes

Three voters and two listeners, with periods of 2 s and sizes up to 2⁶³ − 1. The archiver was killed three times, and the leader and a mirror once.

| Step | Result |
|---|---|
| A mirror on SQLite, and a later one on PostgreSQL | The same 1,110 rows. The 928 that a separate model of the client's writes covered were equal to it |
| `export --time` and `restore --time` | Equal to an export from the cluster at that moment |
| The runbook's steps for a mass delete, with the bucket removed too | All 102 objects came back, one with an inline body |
| `adopt` after the restore | The closed periods stayed and verified against the old archive. Seven between the clusters were incomplete, and `bill` refused them |
| 770 MB of log, with the archiver and a mirror stopped | Both caught up through the cold log. The archive verified, and so did 404 periods |
| A cluster and database of 0.1.0, then `upgrade`, an archive and a rebuild | One incomplete period, and complete ones from there on |
| After the fix: one of three voters down, and the other follower's wall clock frozen by libfaketime for 30 s | Periods went on closing, the newest at most 3.7 s old, and `status` named that voter |
| `variants` on a file of deleted objects, 35 forms | 17 read alike, and 18 were refused with the line and a cause |

`duplicates` found nothing in this code but declarations of the same shape.

## Tests that had changed for the idle entries

| Test | Verdict |
|---|---|
| `WritePathTest` | Stricter than before: it names the exact time of the next poll |
| `TwoHistoriesTest` | As strict. Only the making of the old listener's disk changed, in a cluster that is not used again |
| `LeadershipTest` | Weaker: any four to six entries passed. It now allows one for each new second of the log's time, and no change to the namespace |

**`FreshnessTest` once found a voter where it expected a listener.** It chose a listener by its parent, opened its connections, and asked for the parent again.
A trace showed four listeners starting as one chain, and one moving up to a follower 1.2 s later, as it should. The failure itself did not recur, but such a move between the two
questions gives it. The test now asks once, and also requires that the other listener is below a voter.

**Four of a million seeds never saw the meter catch up.** The checker wrote every 50 ms while it took the log's time for stuck, into logs of 17 to 134 bytes. No reader can
follow those: the view was rebuilt every second, and the meter never got the entry after its new start. The checker now writes once a second, as an idle leader does, with the same
deadline and condition. All four pass on `e6748c7b` with only that change. In production, too, periods close late while the log is so short that the views cannot follow it.

## Left as it is

- A mirror with no archive asks only listeners before it gives up entries. If every listener has just been replaced, periods are marked incomplete though a voter has the entries.
- A reset that lies wholly inside a gap is not seen, so periods that closed early before the gap are not marked.
- A period's checksum does not cover `closed_early` or `repeated`.
- `bill --allow-incomplete` takes a period that closed early before an incomplete repeat of it, and says so.

## Not read, or not run

`BackupWriter`, `PinnedSource`, the SQL dialects, the log's index and writer, and the metrics were not read. `reset-time` was not run on real processes, no disk was filled,
no limited credential was used, and no speed was measured.
