# A tenant's versioning stops a mirror and an archiver of 0.5.0

- **Kind:** security
- **State:** fixed
- **Found by:** reading the manual's page on versions, and then independent model-run testing of writes
- **Cases:** writes/tenants-versioning-stops-an-old-mirror

## How it showed

`upgrade` raised the level while a mirror and an archiver of 0.5.0 were connected, and named neither. A tenant then enabled versioning and replaced a key. The archiver exited, and billing stopped for all.

## Cause

A reader's stream rightly ends at a kind of change that it does not know. But nodes noted only the callers that level 4 refuses at once.

## Fix

`OldPrograms` notes each program of 0.5.0 that reads changes, so `upgrade` names it and changes nothing. It is still served.

An operator whose nodes have seen such a reader since their start must add `--refuse-old-callers` once it is upgraded. A reader that no node has seen since then cannot be named.

## Test

`OldReadersTest`.
