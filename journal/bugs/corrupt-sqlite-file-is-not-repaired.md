# A corrupt SQLite file is not repaired

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of Ledgerview's databases under faults
- **Cases:** testing/cases/operations/corrupt-pages-before-an-upgrade-stop-billing

## How it showed

One corrupt page kept a view withdrawn, or stopped billing, until an operator put a copy of the file back. A copy lacks the periods that have closed since.

## Cause

Repair meant `TRUNCATE`, which SQLite lacks. Its `DELETE`, `DROP TABLE` and `VACUUM` all walk the corrupt table.

## Fix

When a statement reports corruption and a new connection's `integrity_check` agrees, `FileRebuild` copies what can be read into a draft, under the write lock. Closed periods are saved one by one.
In the draft, `FileRepair` withdraws every view and period that lost rows, and puts back the evidence. SQLite's backup API then writes the draft over the file in one commit, so readers keep their snapshots and their connections.
Unless only views were corrupt, the old pages are first kept in `FILE-corrupt-TIME-PID`.

The backup API takes the lock anew, so another mirror may commit just before it. The copy is given up if `data_version` has changed by its first step.

| Rejected on paper | Why |
|---|---|
| Rename the table, and create another in the same file | A corrupt list of free pages can hand out those of closed periods |
| Move a new file over the old one | Open readers would stay on the old file, and its `-wal` could be applied to the new one |
| Delete the file, and build all again | Closed periods cannot be measured again |

## Tests

`CorruptFileTest` spoils the root of each table, and pages chosen by seed. `FileRebuildTest` has the race.

`CorruptFileTest` replaces `CorruptPagesTest.onSqliteTheViewIsWithdrawnAndTheFileIsCalledCorrupt`. An independent model-run review accepted that as no easing. The old test asserted the bug itself, that the view stays withdrawn.
`aRebuildThatWouldEmptyAUsersTableChangesNothingAndStopsNoBilling` keeps its damage and both its checks for a file that cannot be rebuilt, after 120 steps in place of 100. Without the fix, 35 of the class's 40 tests failed.
Every recovery included a restart of the mirror, so the review added `aViewNeedsNoRestartAfterItsRepair`. The class missed [failed reads](failed-reads-lose-closed-periods.md) and [most kinds of users' tables](rebuilt-file-changes-a-users-tables.md).

## Cost

The file has no other writer during the rebuild, which needs room for up to three more copies of it. After one that fails, the mirror waits ten times as long as it took. No large file has been timed.

## What remains

The mirror changes nothing, logs why, and needs a copy put back if:

- the header or the schema is corrupt, since SQLite then reads no table. `aFileWhoseSchemaIsCorruptIsRebuilt` is expected to fail;
- a user's own table cannot be read, or two of the evidence's three witnesses are lost;
- the old pages must be kept, and the disk cannot read them.
