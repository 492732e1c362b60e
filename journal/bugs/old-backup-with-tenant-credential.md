# The `backup` of 0.1.0 makes a short backup with a tenant's credential

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of credentials
- **Cases:** security/old-backup-with-tenant-credential

## How it showed

The backup had only the tenant's buckets, and `restore --check` called it whole. The like fault of the old mirror, leads/old-mirror-with-tenant-credential-leaves-wrong-totals, no longer shows, since its totals are rebuilt.

## Cause

Only the new tool knows that a credential can be limited.

## Fix

None has been tried. Have nodes refuse such tools.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
