# A slow database clock backdates an adoption

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of upgrades and restores
- **Cases:** testing/cases/bills/slow-database-clock-backdates-adopt

## How it showed

The voters' clocks were right, and the database's was a minute slow. A restored cluster stood by while callers wrote to the old one. After a plain `adopt`, those periods were billed from the standby as exact: 10,000 byte-ms for 2,000,000,010,000.
It showed on both engines, and on 0.4.0. With PostgreSQL three weeks slow, `repair` also refused the old archive's periods.

## Cause

`AdoptionTable.add` stored the earlier of the cluster's time and the database's clock. At first it had only that clock (6576b241), and [a later fix](adopted-log-bills-time-it-did-not-serve.md) added the cluster's time (f17a6b9b).
No entry gives a reason for keeping the clock, but it did two jobs for a new cluster whose clocks were ahead. Periods were exact again after `reset-time`, and an idle old cluster's archive completed nothing after the adoption.

## Fix

`adopt` cannot tell which clock is wrong, so the span in which callers may have moved covers both. It ends at the cluster's time, and begins no later than the database's clock.
If a reset leaves that end in the future, a mirror that has caught up moves it to the later of the log's time and the database's clock.

Three options were rejected on paper:

- With the cluster's time alone, clocks that were a year ahead would leave a year of periods incomplete.
- Moving the end to the reset's own time backdates the adoption if the reset came before it.
- Refusing `adopt` when the clocks differ would stop billing during a recovery.

## The same mistake elsewhere

- The stand-in for a table of adoptions that was lost before format 5 was dated by the database's clock. It is now no earlier than the meter's time. If no mirror has run since the lost adoption, that clock is still all there is.
- `adopt` still takes that clock if the cluster has no entry to tell its time.
- `Database.reachedMs` uses it only to decide whether to refuse a slow cluster. The other uses are for freshness and names.

## Cost

If the database's clock at `adopt` is behind the new cluster's beginning, `repair` with the old archive needs `--served-until`.
If the new cluster's clocks were ahead at `adopt`, periods are incomplete until a mirror has caught up after the reset. `repair --served-since` completes them.

## Tests

`AdoptionTimeTest` and `LostEvidenceTest`.
