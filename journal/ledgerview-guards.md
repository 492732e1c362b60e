# Views that were wrong in silence

**Problem.** The mirror's commit was sound, but what surrounds it was trusted. Each of these was run on `85b6248`:

| Done | Result |
|---|---|
| One added to a total; an index set to 99,999,999,999; a view's entry deleted | `export` exited with 0 each time |
| The mirror started after that deletion | It built generation 1 again on top of the old rows: 3 objects for 2 |
| The example view edited, and the mirror restarted | Rows for both `gz` and `.gz` |
| A second run without `--prefix-depth` | The view went from depth 2 to depth 1 |
| The SQLite file deleted | The mirror went on, and logged nothing |
| SIGTERM | It left the `-wal`, which SQLite applies to whatever file takes the name |

## A checksum, not a guard for each cause

Closing the database on a signal mends the documented restore, but not one after a kill. Two ways to catch that one:

- *Tell that the `-wal` belongs to another file*, by a counter in the header. Rejected on paper. It means parsing the log before
  SQLite opens it, and any reader that opens the file first destroys the evidence.
- **Check the rows afterwards.** A sum of each amount times a hash of its key is linear, so a commit updates it from its changes,
  without reading a row. It also catches edits, partial restores and a wrong index, in either database. `export` reads every
  row anyway, so it checks for nothing.

Tables with a row per object have none. The migration and each start would have to read billions of rows, and bills are not
made from them. `verify` remains their only check.

## Who may redefine a view

A start with another definition is either an intended change or a stale process, and the options look the same.

| Rule | Why not |
|---|---|
| Always need a flag | It breaks the documented restart, and a flag left in a unit file brings the fault back |
| Wait until the other mirror stops, then take over | The stray run wins at the right mirror's next restart |
| **Only a definition that the view never had, and only if nobody is committing at the start** | Going back needs `rebuild` with options: a request made once, and not a setting |

A custom view's code is hashed even if it has `definition()`, since forgetting to change that is the same fault. The hash is of
the raw class files. Stripping line numbers would spare a rebuild after an edited comment, but the rewritten bytes might differ
between two JDKs, and then two mirrors with the same files would disagree.

## Going back to 0.1.0

Raising the database's format at the first start would have made the mirror the one process that cannot go back before
`upgrade`. So the new columns are added under format 1. An old mirror leaves the checksum and hash stale, and that shows
because it changes `committed_at_ms` and not `sealed_at_ms`. The rows are then taken as they are. A database from 0.1.0 has no
history either, and adopts that of the first cluster it meets: nothing stored could tell.

## History

A batch used to end just before the next entry with changes, at an index whose hash it had never seen. It now ends at the last
entry applied. Views in one process share pages of the log, which would have let a view skip the cluster's check, so each
view's first request is its own.

## Details that the manual leaves out

These held for 0.6.0.

### Ledgerview and billing: failures

PostgreSQL releases a paused mirror's locks after 5 s. With SQLite, the standby waits until that mirror resumes or dies.

- **The mirror falls behind the log's retention.** It rebuilds each view, and the old rows stay readable meanwhile.
- **The seeds lead to another cluster or history.** The mirror exits. If they lead to two, a new mirror waits until you [name the history](../docs/concepts/histories.md#naming-a-history).
- **Its tables or its SQLite file are deleted.** It creates new ones only when you restart it.
- **A custom view throws.** Only that view stops, and `status` names the key.

### Ledgerview and billing: damaged rows

A mirror verifies checksums at its start, after anything else has rewritten a view, and every 10 s. For large tables that stretches to an hour for totals, and a day for the rest. It rebuilds a damaged view, and makes a damaged period incomplete until the archive restores it.

### Scans that outlast the log

If reading a snapshot takes longer than the nodes keep their logs, follow the changes meanwhile. Or use no snapshot, as Ledgerview does: a native `Scan` without a pin is exact at its reply's index.
Start with `ListBuckets`, whose index is the first N, and apply every later change to a bucket. With P as the scan's position, repeat until `next` is empty, and commit after any step:

1. Scan from P with `min_index` N. The reply names an index M.
2. Apply the entries after N and up to M, but only to keys before P (`ScanPosition.of`).
3. Add the page. Set P to its `next`, and N to M.

With `usage_only`, a scan returns just buckets, keys, sizes and classes, which `UsageReader` unpacks.

It also repairs corrupt pages, whose periods are incomplete or missing until `repair` or a restore. For that, its PostgreSQL role must own the tables, and SQLite needs room for three copies of the file. The old data is kept as `corrupt_TABLE_TIME`, which `pg_dump` must exclude, or as `views.db-corrupt-*`.

A mirror leaves a view alone if it has an earlier definition, or if another mirror maintains the view. `ledgerview rebuild VIEW` with the wanted options overrides that.

To remove a view, stop its mirror, drop its SQL view and `ledgerview_rows_NAME`, and delete its rows from `ledgerview_generations` and `ledgerview_definitions`, where one is called `NAME (newest)`.

To prune old periods, delete their numbers from `ledgerview_period_rows`, `ledgerview_period_owners` and `ledgerview_periods`. Always keep the newest.
