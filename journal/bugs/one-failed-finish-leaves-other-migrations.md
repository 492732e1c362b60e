# One failed finish leaves an import's other migrations open

- **Kind:** other
- **State:** fixed, before any release had it
- **Found by:** independent model-run testing of deferred frees, by reading
- **Cases:** none

## How it showed

It was not shown on a running cluster. A bucket whose migration stays open frees no blob.

## Cause

`OwnMigrations.close` stopped at the first bucket whose finish failed.

## Fix

It goes on with the other buckets, and then fails. It gives up after three unanswered calls in a row, since each takes a timeout. [The same command takes over](stopped-import-ends-all-frees.md) what is left.

## Tests

`OwnMigrationsTest`, which fails if the first failure ends the loop.

## Cost

An import that has lost its cluster waits for up to three timeouts before it exits, and not one.
