# The CRT client's retry undid a later write

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run reading of the SDKs' sources
- **Cases:** growth-cases/crt-clients-retry-is-made-twice

## How it showed

After a lost answer, a put by the Java SDK's CRT client overwrote a later put, and its delete removed one. Both calls succeeded. Release 0.4.0 did neither.

## Cause

The leader took `attempt=1` with a later date for a new call. The CRT client signs each retry afresh, and leaves that number as it is.

## Fix

[No date or number proves that a call is new.](../ambiguous-attempts.md)

## Tests

`SharedSdkIdsTest.noDateOrNumberLetsAKnownIdUndoALaterPut` and `ForkedWorkersModelTest`.
