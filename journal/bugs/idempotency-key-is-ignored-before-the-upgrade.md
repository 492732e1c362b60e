# An `Idempotency-Key` was ignored below format level 3

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the manual's caveats
- **Cases:** `leads/idempotency-key-is-ignored-before-the-upgrade`

## How it showed

Before `upgrade`, a delete that was repeated under its key removed a later put.

## Cause

Level 2 cannot log answers, and the key was dropped in silence.

## Fix

Such a write gets `UpgradeRequired`, from the leader or, for a leader of 0.3.0, from the forwarding node. An SDK's id is still dropped there: SDKs send it unasked, so refusing it would stop every S3 write.

## Cost

A JSON caller that sent the header to 0.3.0, which ignored it, must leave it out until `upgrade` has run.

## Tests

`RememberedAnswersTest.belowTheThirdLevelAChosenKeyIsRefusedAndAnSdksIdIsNotLogged`.
