# Totals with an unreadable page say `following`

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of Ledgerview's databases under faults
- **Cases:** links/unreadable-totals-say-following, links/bad-page-stalls-view-after-rebuild

## How it showed

With one bad page in `bucket_usage`, nothing was rebuilt, and later tables were not checked. After `rebuild` the view stood still.

## Cause

The audit does not take a database's own corruption errors for damage. A failure of `deleteRetired` drops the updaters every second.

## Fix

None has been tried. Check each table by itself, and go on following when a retired generation cannot be deleted.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
