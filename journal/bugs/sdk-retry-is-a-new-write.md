# An S3 SDK's hidden retry is a new write

- **Kind:** other
- **State:** open
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** none

## How it showed

After a 504, a conditional put can get 412 from its own first attempt.

## Cause

An HTTP caller has no write session.

## Fix

None has been built. SDKs send the same `amz-sdk-invocation-id` with each attempt, so a fix exists: the leader would log that id with the write's outcome, and keep it for some minutes.
That is a new table in the log and in every store, with its own limit and format level. Write sessions cannot carry it, since the leader numbers them.

Two smaller ways are wrong. A table on the forwarding node misses a retry that reaches another node, and holds no outcome after a 504.
Taking an equal etag for the first attempt would give a lock to two callers that put the same bytes.

## Tests

`AwsSdkTest.aConditionalPutWhoseFirstAnswerIsLostDoesNotFailOnItself` is expected to fail.
