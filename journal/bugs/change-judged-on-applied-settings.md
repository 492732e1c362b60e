# Old keys wrote after `rotate` had returned

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of earlier leads
- **Cases:** leads/old-key-writes-after-rotate

## How it showed

With the leader's apply stalled, an old token put and deleted keys seconds after `rotate` had returned.

## Cause

`rotate` is answered at its commit, and keys were judged by the applied settings. Where it decides, the leader checked only revocations, and only for writes.

## Fix

`Decider.isWithdrawn` checks the caller's key id and secret against the decided settings, for writes, edits of settings and `reset-time`.
Changes of voters do not pass through it. They run on the core thread in order of arrival, and a revocation is confirmed through that thread after the leader has begun to refuse the admin, so none starts after it returns.

## Tests

`SettingsTest.noWriteIsDecidedAfterItsKeysSecretIsRetiredEvenBeforeThatCommits` and `noEditOrResetIsDecidedAfterItsAdminsRevocation`.

## Cost

One more lookup for each write that comes with a token or an S3 key.
