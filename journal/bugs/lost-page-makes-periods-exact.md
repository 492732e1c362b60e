# A lost page of PostgreSQL makes doubtful periods exact

- **Kind:** wrong answer
- **State:** open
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

## What remains

No fix has been tried. The meter's checksum could cover both tables, with `bill` and `AdoptionTable` refusing if it does not fit. A row in `ledgerview_former_logs` with no adoption is evidence too.
