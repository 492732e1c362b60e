# Another's pin shows a tenant the earlier bucket of its name

- **Kind:** security
- **State:** fixed
- **Found by:** a model-run review of the Python package, and then independent model-run testing of writes
- **Cases:** writes/pin-shows-a-former-tenants-keys, writes/tenant-closes-anothers-pin

## How it showed

A tenant that was given a deleted bucket's name, and the id of a pin from before, listed the earlier tenant's keys and bodies. A tenant could also close another's pin.

## Cause

A pin served whoever named it. [A first fix](../last-fixes-of-the-s3-path.md#pins) remembered the latest deletions. But a pinned read is not checked with the leader, so a node that had yet to apply the deletion still showed the bucket.

## Fix

A tenant reads through, and closes, only the pins that its own credential opened. The list of deletions is gone. A credential for all buckets may still use any pin whose id it has.

The processes of a tenant that share a pin must now share the credential too.

## Tests

`LimitedReadsTest.aTenantReadsOnlyThroughItsOwnPinEvenBeforeTheNodeAppliesADeletion`, and the tests of pins in `RightsTest`.
