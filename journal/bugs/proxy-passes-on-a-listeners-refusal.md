# The proxy fails reads that Quarry would answer

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of analytics jobs
- **Cases:** `engines/busy-bucket-refuses-a-key-that-quarry-allows`, `engines/two-dead-listeners-fail-reads`, `two-cut-off-listeners-fail-reads`

## How it showed

A key that Quarry allows got 403 whenever the bucket's owner had read it lately. Reads also got 503 for a second after several listeners died or were cut off.

## Cause

A busy bucket's reads skipped the backend that falls back to Quarry.

## Fix

That shortcut is gone. Only a page with a listener's token goes straight to listeners.

A hint for each key would have missed refused parameters and failures. Marking a listener down at its first failed connection would have missed those that are cut off, and risks taking all of them out in a burst.

## Cost

[The second pass through HAProxy](rename-erases-unknown-headers.md#cost). Requests with bad keys reach Quarry.

## Tests

`ProxyTest.listenersGetHeadsAndListingsAndNothingElse`, and `ProxiedAnswersTest`, which kills every listener amid reads.
