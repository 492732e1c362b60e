# A tenant of the example store shed its quota and owner

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions
- **Cases:** objects/tenant-of-the-store-sheds-its-quota-and-owner

## How it showed

A key for one bucket deleted that bucket, made it again, and stored 5 MiB past its quota of 1 MiB, with no owner to bill.

## Cause

The store sent each write under its own credential, so the leader saw no tenant.

## Fix

`AccessKeys` adds a limited key's patterns to each of its writes, as a node does, and the guide's contract asks that of every store. The leader so proves a blob unheld before it announces one that a tenant dropped, which can delay its freeing.

## Test

`ObjectStoreLimitsTest.aTenantCannotDeleteABucketWithAnOwnerOrAQuota` and `theBlobsThatATenantDropsAreFreed`.
