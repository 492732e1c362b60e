# Forked workers that retry a 504 hold up their own write for good

- **Kind:** unavailable
- **State:** a documented limit
- **Found by:** independent model-run testing of renewed answers
- **Cases:** testing/cases/callers/retrying-workers-write-is-held-up-for-good

## How it showed

A worker set a status key every ten minutes, always under one SDK id, and another caller cleared it. One first attempt was lost. Every later run got 504, until the case ended at minute 90.
Before [answers were renewed](second-call-of-an-id-is-forgotten-early.md), only the runs of minutes 10 and 20 failed. No data is lost, and no answer is wrong.

The case signs its own requests. The first guess was that pyarrow would show it, but pyarrow 25.0.0 does not retry this 504, and its later runs all succeeded. No other SDK was tried.

## Cause

While a retry is noted under an id, no first attempt is a new call. So the worker gets 504 and retries, and `LeaderAnswers.renew` notes that retry for another 15 to 30 minutes.
`firstAttemptsDoNotProlongWhatARetryHoldsUp` misses it, since its workers never retry.

## Why it is open

A first attempt that follows a retry is either the next worker's, or that retry's late original. Only their dates can differ, and an SDK can set its clock back between attempts.
So a rule that admits the worker also lets some original take effect after its call was answered. Neither option was built:

| Rejected | Why |
|---|---|
| Not renewing the note of a retry | It may expire just after a retry is answered, and the original then replaces a later write |
| Renewing only the retry's date, and admitting first attempts that are signed later | The same, for a caller whose clock went back |

The write succeeds again after 30 minutes without a retry, or under another id. Workers that are spawned, not forked, do not share ids.

A third option is to renew the note only for a retry that gets a definite answer. The held original of a call that got 504 could then replace a later write, which `everyReplyBindsItsCallHoweverOldItsTwinsAre` forbids. That would trade a loud failure for a silent loss.

## Tests

`SharedSdkIdsTest.workersThatRetryDoNotProlongWhatARetryHoldsUp` is expected to fail.

## In 0.6.0

[No attempt under a known id counts as new](../ambiguous-attempts.md), so every attempt prolongs the 504, and no fault is needed. The manual states that limit, and the test that was expected to fail is gone. `SharedSdkIdsTest.anIdIsNewAgainAfterThirtySilentMinutes` shows when it ends.
