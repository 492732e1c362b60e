# An SDK's hidden retry was a new write

- **Kind:** lost data
- **State:** narrowed
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** none

## How it showed

When an answer was lost, the SDK sent the write again. A conditional put then got 412 from its own first attempt, and a delete removed an object that had been put in between.

## Cause

An HTTP caller has no write session, and nothing else tied its attempts together.

## Fix

From format level 3, the voters [remember each answer](../remembered-answers.md) under the credential and its `amz-sdk-invocation-id` or `Idempotency-Key`.

Taking an SDK's id for proof of a retry was wrong, and [dropped the writes of forked workers](forked-workers-writes-are-dropped.md). Such a retry now gets 504 where its answer could be another call's.

Two smaller ways are wrong. A table on the forwarding node misses a retry that reaches another node, and holds no outcome after a 504.
Taking an equal etag for the first attempt would give a lock to two callers that put the same bytes.

## Tests

`AwsSdkTest.aConditionalPutWhoseFirstAnswerIsLostIsCalledUnknownAndNotRefused` shows that the 412 is gone. `HiddenRetriesTest` uses the SDK and JSON on running nodes, and kills the leader.
`RememberedAnswersTest` covers races, expiry and full disks. The simulator's `RetriedWrite` sends overlapping attempts under its faults.

## What remains

An attempt is a new write if it has no id, comes after the answer has expired, or reaches a cluster that was restored in between.
