# A tenant's `compare` never ends after one of its buckets was deleted

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fixes for tenants

## How it showed

A tenant deleted a scratch bucket after an inventory of another bucket, and then ran `compare`. It printed nothing, and read the same changes again and again. No release has this bug.

## Cause

A node now [keeps a deleted bucket's changes from a tenant](../former-buckets.md), and says so with `CURSOR_COMPACTED`. `ChangesSince` took that error to mean that the log had been trimmed, and searched for its start again. The entries before the refused one were still readable, so each search found the same start.

## Fix

Each search starts behind the entry that was refused. The log then counts as too short for that inventory, so a key that only an earlier change would explain is undecided. A newer inventory, or a credential for all buckets, decides it.

## Tests

`CompareLogTest.aTenantsLogBeginsAfterADeletedBucketThatIsKeptFromIt`.
