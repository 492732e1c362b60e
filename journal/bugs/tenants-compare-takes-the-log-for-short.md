# A tenant's `compare` takes a long enough log for too short

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/runbook/tenants-compare-takes-the-log-for-short

## How it showed

Other buckets' writes trimmed the log. A later inventory listed an object that had no record. With the tenant's credential, `compare` called the key undecided, because `the log no longer goes back to the inventory`.
It exited with 4, but the bucket kept its complete mark. With the admin's credential it found the difference and cleared the mark. Release 0.4.0 does the same.

## Cause

By reading, `ChangesSince.replay` counts a trimmed log as whole only if it sees an entry from before the inventory. A tenant is shown only its own buckets' entries.
So the newer inventory that the message advises does not help a tenant that has written nothing within the log's span.

## Suggested fix

None has been tried. Ask a node for the index at the inventory's time, as `watch --since` does, which a tenant may do.
