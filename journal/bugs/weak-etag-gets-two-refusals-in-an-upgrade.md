# An S3 write with a weak etag got two different refusals in an upgrade

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to retries
- **Cases:** testing/cases/resends/weak-etag-gets-two-refusals-in-an-upgrade

## How it showed

Under a leader of 0.4.0, boto3's put with `If-Match: W/"x"` got 412, and its retry got 404 with the same index. A list whose first etag had over 128 bytes got 400, where a new leader gives 412 or 404.

## Cause

[The fix for lists of etags](etag-list-gets-two-refusals-in-an-upgrade.md) has the leader test the first strong etag. With none, the port still answered from its own stat. The leader refused one that was too long.

## Fix

`OldLeaderWrite` sends the first etag that a record could have. If there is none, it requires an impossible version, which the leader refuses in the same way.

## Test and cost

`S3ConditionsTest.etagsThatNoRecordCanHaveGetTheAnswerThatAnOldLeaderRemembers`. Under a leader of 0.4.0, such a 412 takes one more round trip, and its retry gets 504.
