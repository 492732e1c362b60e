# A second restore forgot confirmed revocations

- **Kind:** security
- **State:** fixed
- **Found by:** a lead from independent model-run testing of credentials
- **Cases:** none

## How it showed

On 0.4.0, a restored voter with `--watermark-dir` refused a revoked token. The restore was redone with the first `revoked.txt`, as a read-only credential folder keeps it. The token's put then got 200.

## Cause

The revocation was only in the log and the data folder, and a second restore begins without either.

## Fix

A voter whose watermark is not in its credential folder keeps the list beside the watermark too, since that outlasts its data. It writes that copy before it counts towards the revocation's majority.

## Tests

`TlsAccessTest.aRestartWithAnOldFolderAndNothingAppliedAdmitsNobodyWhoWasRevoked`, which loses each of the two folders. The steps above now give 401.

## Cost

One more synced file on such a voter for each revocation. A failure to write it is logged, and does not hold up the revocation.
Voters that lose both folders know only the list that they are given, as [any new node does](revocations-are-learnt-once.md#what-remains).
