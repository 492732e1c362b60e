# The change stream shows a tenant the earlier bucket of its name

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/stream-shows-a-former-tenants-keys

## How it showed

A tenant deleted its bucket, and another got the name. That one read changes from index 0, and got the first tenant's keys, bodies, metadata and credential's name.

## Cause

`ChangeFilter` compared only the bucket's name with the credential's patterns.

## Fix

`FormerBuckets` ends a tenant's stream with `CURSOR_COMPACTED` at a change of a deleted bucket, unless the node saw the credential before that change. [The decision](../former-buckets.md) has the options, the cost and what remains.

## Tests

`FormerBucketsTest`, and `RightsTest.norDoTheChanges`, which was expected to fail.
