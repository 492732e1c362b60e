# A fall-back to the store outlasts its cause

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the clients
- **Cases:** `clients/listing-is-torn-long-after-an-outage` and `clients/connector-is-torn-long-after-the-mark`

## How it showed

Fifteen seconds after a listener returned, or a bucket was marked, an idle job's next listing still came from the store, page by page. A renamed object was in it twice or not at all.

## Cause

In both Python and Hadoop, only a call started the next check, and that call did not wait for it.

## The fix

In Hadoop the check repeats by itself until it passes or the file system is closed. No call waits, since one to a dead cluster would take 10 s.
In Python a refusal expires. A busy job renews it in the background, and a read that finds it expired waits for a check of two attempts. A timer there would outlive a caller's event loop, and make idle notebooks poll for ever.

## The test

`ConnectorTest.anIdleFileSystemNoticesANewMark`, and `test_an_idle_jobs_first_read_after_the_mark_uses_listeners`.

## The cost

An idle Hadoop file system on an unmarked bucket sends one read every 3 s, or asks a foreign endpoint once a minute. After a pause, a Python call on such a bucket takes one more round trip, or up to 5 s if the proxy is silent.
