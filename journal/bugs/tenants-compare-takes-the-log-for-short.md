# A tenant's `compare` takes a long enough log for too short

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/runbook/tenants-compare-takes-the-log-for-short

## How it showed

Other buckets' writes trimmed the log. A later inventory listed an object that had no record. With the tenant's credential, `compare` called the key undecided, because `the log no longer goes back to the inventory`.
It exited with 4, but the bucket kept its complete mark. With the admin's credential it found the difference and cleared the mark. Release 0.4.0 does the same.

## Cause

By reading, `ChangesSince.replay` counts a trimmed log as whole only if it sees an entry from before the inventory. A tenant is shown only its own buckets' entries.
So the newer inventory that the message advises does not help a tenant that has written nothing within the log's span.

## Fix

If a tenant's own entries do not show that the log is whole, `ChangesSince.whyShort` has a node search for the inventory's time.

## Tests

`CompareLogTest.anIdleTenantLearnsHowFarBackTheLogGoes`.

## Cost

Up to one more call for each bucket with a mismatch. Below format level 3 nodes cannot search, so the key stays undecided, and the message asks for a credential for all buckets.
