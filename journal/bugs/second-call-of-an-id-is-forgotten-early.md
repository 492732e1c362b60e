# The second call with an SDK's id is forgotten with the first

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing by recorded histories
- **Cases:** testing/cases/histories/second-call-of-an-id-is-forgotten-early

## How it showed

Two forked workers sent the same write under the same `amz-sdk-invocation-id`, 27 minutes apart. The second got its answer, and another caller then wrote the key.
Three minutes later, an attempt of the second worker that a proxy had held or repeated took effect. A put replaced the later object, a delete removed it, and a put that had got 412 took the lock.
With ids of its own, the same attempts got 504 and changed nothing. Each answer is promised for 15 minutes.

## Cause

`Decider.repeatIfStillTrue` answers the second call from the first call's row, and `decideNew` keeps that row if a refusal would hide its success. Both write at most a note.
The row stays in its old generation, and may expire a moment later. `AnswerRead.load` reads no note where it finds no answer, so the next attempt is a new write.

## Fix

Once the leader has judged an SDK's attempt, that id's answer and a note of the attempt lie in the current generation. `LeaderAnswers.renew` logs whatever is missing.
The answer is logged as a plain row, so it keeps its first index. Voters of 0.4.0 store such rows too.

"A retry has come" now has a row of its own, which only a retry renews. In one row with the date, a worker that is forked every minute would have kept its own write blocked for ever.

| Rejected | Why |
|---|---|
| Renewing only the note, and reading it where there is no answer | Two more lookups for every S3 write, and the second call's retry would get 504 with its effect in place |
| Logging the answer again as an answer | It would get a new index |

## Cost

Up to two more rows for an id that comes again in a later generation. An id is forgotten 15 to 30 minutes after its last attempt, not its first.

Since [0.6.0](../ambiguous-attempts.md) an id has one row, which `LeaderAnswers.keepKnown` renews. The case still holds if it expects 504 for the second worker's lock.

## Tests

In `SharedSdkIdsTest`: `aTwinsAnswerOutlastsTheFirstCalls` and the seeded `everyReplyBindsItsCallHoweverOldItsTwinsAre`.
