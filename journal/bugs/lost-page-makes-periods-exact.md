# A lost page of PostgreSQL makes doubtful periods exact

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/lost-page-of-doubts-makes-a-bill-exact, testing/cases/operator/lost-page-of-adoptions-bills-from-the-wrong-log

## How it showed

One page read as zeros, which PostgreSQL accepts even with data checksums.

- In `ledgerview_time_doubts`, it made a provisional month exact. `bill` charged 12 hours for an object that was held for 6 s, and exited with 0. The running mirror did not notice, but a restarted one put the doubt back.
- In `ledgerview_adoptions`, it let the new cluster's log complete four periods that the old cluster had served. They held 2,000 byte-ms in place of 2,000,000,002,000, and `repair` changes no complete period.
- In `ledgerview_period_rows`, SQL readers got later periods' amounts for earlier ones that were marked complete, while `status` said `following`. `verify --archive` showed the damage. This was run once, and has no case.

## Cause

No checksum covers the doubts or the adoptions, and a missing row means that all is well. `MeterUpdater` writes the doubts only when it learns of new ones.
Nothing audits closed periods, and by reading, their index still points at places that later rows reuse.

## Fix

`Evidence` guards the five tables in which a missing row means that all is well: doubts, resets, jumps, adoptions and former logs.
Their rows are copied to `ledgerview_evidence`, and the meter's row has their checksum. Nothing is believed unless two of the three agree.
`bill` and `verify --archive` refuse damaged tables. A mirror, `repair` and `adopt` put them back, and rebuild PostgreSQL's index, which still points into the lost page. If no two agree, all refuse and ask for a backup.

A checksum alone was rejected: nothing else remembers an adoption, so one lost page would have stopped billing.

The first version missed two writers: `adopt --old-clocks-were-right`, and a damaged meter that forgets its jumps. Neither sealed its change, so the change passed for damage and was undone.
`WrongClocksTest` and `DamagedMeterTest` showed both. So no writer mends or seals any more: `EvidenceGuard` sees each statement of a transaction, mends before the first that names these tables, and seals before the commit. `SealingTest` shows it.
Sealing at every commit was rejected on paper, since it would accept damage that came during the transaction.

The cluster's id is guarded likewise. So are the meter's `history_id`, `period_ms`, `closed_periods` and `checked_periods`, with a copy and checksum of their own. A damaged meter starts again from those, so finding the damage would not be enough.

## Cost

Each commit of the meter makes three more statements, where the first version made seven. Version 5 gains a table and two columns, and the migration trusts the rows that it finds.

Joining the seven queries into one first made some tests several times slower, because PostgreSQL started parallel workers for the union. A writer now turns those off.
The module's tests took 738 s before this change, about three quarters of it on PostgreSQL. In a sample afterwards, a third of that server's work was syncing commits, and a quarter was the evidence. Eleven long classes are tagged slow.

## Test

`EveryTableTest` lists the database's tables, and fails for one that nothing guards. It empties each of the five, and changes each of their columns.
Five older tests in `WrongClocksTest` and `PeriodRepairTest` edit these tables to stand for an earlier mirror. They now seal their edits, with the same assertions, and a model-run review found them as strict.

## What remains

SQL readers check nothing, so they see damaged tables until a mirror's next commit. For a period's own rows, see [their entry](sql-readers-see-damaged-periods.md).
