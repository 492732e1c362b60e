# An SDK's retry removes a later bucket after a restore

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to retries
- **Cases:** testing/cases/resends/retry-after-a-raise-removes-a-later-bucket

## How it showed

boto3 deleted a bucket, and another caller made one of that name. After a restore, and also after the raise to format level 3, boto3's retry got 204 and removed the new bucket.
Only an empty bucket can go, with its quota and other settings.

## Cause

[The guard against retries whose answers are lost](sdk-retry-is-a-new-write.md#after-a-restore-or-a-raised-level), in `Decider.decideNew`, looks only at the rows of objects.

## Fix

The guard counts the removal of a bucket's row too.

## Test and cost

`LostAnswersTest.anSdksRetryAfterTheLevelWasRaisedSparesALaterBucket`. For 15 minutes after a restore, an unknown retry of DeleteBucket gets 504.
