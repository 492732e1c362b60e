# A listing of over 10,000 buckets mixes moments

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of recorded histories
- **Cases:** history/list-of-many-buckets-mixes-moments

## How it showed

One reply gave a set of buckets that never existed.

## Cause

`BucketListing` and `Buckets.list` join unpinned pages.

## Fix

None has been tried. Read them in one page. A pin for each listing would let any caller use up the pins.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
