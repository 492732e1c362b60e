# The S3 port judged copies and lists of etags by a stat

- **Kind:** lost data, wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the object model, the S3 port and recorded histories
- **Cases:** `objects/retried-s3-copy-takes-effect-twice`, `http/copy-of-a-busy-source-gets-409`, `history/refusal-of-an-etag-list-is-older-than-its-index`

## How it showed

A retried CopyObject copied again, over a later put, if its source had changed. Or it got 404 or 412 for a copy that had happened. Up to half of the plain copies of a busy source got 409.
A delete with two etags got 412 with an index at which one of them matched.

## Cause

The port tested the record that a stat had found, and asked the leader only to require that record. The source's etag was part of the copy's idempotency key, because the reply needs it.

## Fix

The conditions travel with the write, as a `RecordTest`, and the leader applies them. A copy's key comes from its request alone, and [the rule for an SDK's ids](forked-workers-writes-are-dropped.md) judges its retries.

The leader adds the etag to its reply without logging it, since a longer outcome would need a new format level. If the forwarding node itself had to retry, it takes the etag from the target, and answers 504 if that has been replaced.
`OldLeaderWrite` keeps the rounds of stats for a leader of an earlier release. Refusing such writes would have failed calls during an upgrade.

## Cost

A retried copy whose source or target has changed gets 504.

## Tests

`HiddenRetriesTest.aCopyIsNeitherRepeatedNorDeniedAfterItsSourceHasChanged`, `SharedSdkIdsTest` and `S3IfMatchTest`.
