# Some S3 retries are made twice, or never settled

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of retries
- **Cases:** testing/cases/retries/copy-retried-in-an-upgrade-is-made-twice, testing/cases/retries/copies-fail-when-the-leader-restarts, testing/cases/retries/proxys-resend-is-made-twice

## How it showed

- A CopyObject whose attempts passed through nodes of 0.4.0 and 0.5.0 copied twice, and overwrote a later put.
- With the leader killed, 2 of 7,211 copies to a shared key got 504 on every attempt. That was seen once.
- A request that a proxy resent unchanged was two writes, where 0.4.0 made one. Below format level 3, every SDK's retry is a new write.

## Cause

- [The fix of copies](s3-port-judges-writes-by-a-stat.md) changed what `ObjectCopy.start` hashes, so the two releases remember one copy under different keys.
- The 504 probably arises because a resent copy's reply has no etag, and `ObjectCopy.onCopied` finds the target changed.
- Two requests with `attempt=1` cannot be told from [two forked workers](forked-workers-writes-are-dropped.md).

## Fix

- **A resend.** It has its original's `x-amz-date`, which is signed. The note beside an answer now holds the latest date of any first attempt, and only a later one is a new call.
  Any other is judged as a retry, so it changes nothing. No clock is trusted: a wrong one can only cause a 504. An answer that a leader of 0.4.0 stored has no note, and admits no new call.
- **Two releases.** The port stats the source, and sends 0.4.0's key too. The leader looks and remembers under both. A leader of 0.4.0 takes one key for a write, so the port
  uses up its own key with a write that cannot succeed, and then copies under 0.4.0's.
- **The etag.** If the target has been replaced, the port takes the etag from a source whose version is the same before and after the copy.

| Rejected | Why |
|---|---|
| The date in the answer's own hash | A leader of 0.4.0 would answer 422 |
| Comparing the date with the answer's time | It needs no second row, but trusts the caller's clock |
| Admitting a first attempt that is signed later than every retry | An SDK can set its clock back between attempts, so it may be a late original |
| Only 0.4.0's key under an old leader | A retry would copy again once the source has changed |
| 200 without an etag, if source and target have both changed | Callers rely on that element. Such a copy still gets 504 |

## Cost

- Forked workers that make the same write in the same second look exactly like a resend. The second gets 504 if another write came between, or if the write is conditional. No fault is needed.
  Its SDK's retry then keeps that id and write from being applied for up to 30 minutes.
- Every S3 write with an id stores two rows, and a copy four. A copy takes a stat again, as in 0.4.0.
- `Idempotency` has two more fields, which are left out for older leaders.

## What the fix broke

Independent model-run testing ran pools of four forked pyarrow workers, with 40 tasks each and no fault.

| Each task | Tasks that got 504 | After the repair |
|---|---|---|
| Writes its own key, with or without making a shared folder | 0 | 0 |
| Also writes one empty `_SUCCESS` | 5 | 0 |
| Writes `running` and then `done` to one shared key | 12 | 6 in another run; nothing changed for it |
| The same, and calls again after an error | Not run | 0 left unfinished |

The marker held the right bytes, but under another call's version. Any version of an equal record now counts as the effect in place (`anEqualWriteByAnotherCallLeavesTheEffectInPlace`). Giving that reply the current index [was a mistake](s3-retry-names-a-later-index.md).

The third job's call is exactly like a resend, so its 504 stands. So does the block of 30 minutes, which is on one id and one write. Lifting it after a retry that was only refused would still apply no call twice.
But that retry's late original could then follow its 504, and only the caller's clock would rule that out.

## What remains

Level 2 cannot log answers. Refusing every retry there would fail calls at each restart of an upgrade from 0.3.0, and was not built.
0.4.0's key holds the source's etag, so nothing ties its attempt to another that found a different source. A proxy that signs a request again makes a call of its own.

## Tests

`SharedSdkIdsTest` has each rule and a seeded model, and `S3ConditionsTest` has the port's steps. `aRetryBelowTheThirdLevelSparesALaterPut` and `soIsACopyWhoseSourceChangesBetweenThoseAttempts` are expected to fail.
An independent model-run check found the changed `S3ConditionsTest` as strict as before. The simulator's `ForkedWorkers` was weaker: five workers in six signed in the same second, so few later calls were applied.
Most groups now have dates of their own, and first attempts are also resent.

## In 0.6.0

No node serves below format level 3 or beside 0.4.0, so the second key and the stand-in writes are gone. The rule about dates [was itself a bug](crt-clients-retry-is-made-twice.md).
