# The `backup` of 0.1.0 makes a short backup with a tenant's credential

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of credentials
- **Cases:** security/old-backup-with-tenant-credential

## How it showed

The backup had only the tenant's buckets, and `restore --check` called it whole. The like fault of the old mirror, leads/old-mirror-with-tenant-credential-leaves-wrong-totals, no longer shows, since its totals are rebuilt.

## Cause

Only the new tool knows that a credential can be limited.

## Fix

`NativePort` refuses pins, scans and changes to a limited credential whose greeting names no format level of 2 or more. That covers the old `backup`, `export` and mirror.

## Tests

`RightsTest.aClientThatCannotKnowOfLimitsGetsNoPartOfTheNamespaceForTheWhole`.

## Cost

A tenant needs a client of 0.2.0 or later to scan or follow its own buckets.
