# Some S3 retries are made twice, or never settled

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of retries
- **Cases:** testing/cases/retries/copy-retried-in-an-upgrade-is-made-twice, testing/cases/retries/copies-fail-when-the-leader-restarts

## How it showed

- A CopyObject whose attempts passed through nodes of 0.4.0 and 0.5.0 copied twice, and overwrote a later put.
- With the leader killed, 2 of 7,211 copies to a shared key got 504 on every attempt. That was seen once.
- By design, a request that a proxy resends unchanged is two writes, where 0.4.0 made one. Below format level 3, every SDK's retry is a new write.

## Cause

- [The fix of copies](s3-port-judges-writes-by-a-stat.md) changed what `ObjectCopy.start` hashes, so the two releases remember one copy under different keys.
- The 504 probably arises because a resent copy's reply has no etag, and `ObjectCopy.onCopied` finds the target changed.
- Two requests with `attempt=1` cannot be told from [two forked workers](forked-workers-writes-are-dropped.md).
