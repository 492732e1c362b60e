# A refusal was forgotten when the last leader of 0.4.0 went

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run reading of the S3 port against the fault run's checks of retries
- **Cases:** none

## How it showed

It was shown on the state machine only. A leader of 0.4.0 refuses a conditional S3 write, and its reply is lost. The node asks the next leader, which runs 0.5.0, and tells the caller 412.
Another attempt at that call could still take effect.

## Cause

The old leader keeps such a refusal in the write session, and not under the SDK's id. The node [confirmed it](refused-put-takes-effect-in-an-upgrade.md) only if the reply came from a node of 0.4.0.

## Fix

A leader that repeats a 412 from a write session marks it as forgotten, unless it has that same answer under the SDK's id.

## Cost

One more round trip for such a write.

## Tests

`SharedSdkIdsTest.aRefusalThatOnlyTheSessionRemembersIsCalledForgotten`.
