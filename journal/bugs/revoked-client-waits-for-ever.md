# A client that was revoked while away waited for ever

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of earlier leads
- **Cases:** leads/revoked-archiver-waits-for-ever

## How it showed

An archiver whose credential had been revoked went on waiting for the cluster, where the runbook says that it exits.

## Cause

The refusal in a node's greeting was only text, and the client reported every such refusal as `Unavailable`.

## Fix

`Welcome.denied` marks a revoked client's refusal, and the client then ends its waiting calls with `AccessDenied`, or as unknown if they may have happened. A revoked node is not told so: its callers' keys are good elsewhere.

## Tests

`RevokedNodeTest.aClientThatWasRevokedWhileAwayIsDeniedAndDoesNotWait`.

## Cost

`Welcome` gains a field that older clients ignore.
