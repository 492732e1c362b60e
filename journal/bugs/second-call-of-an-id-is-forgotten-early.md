# The second call with an SDK's id is forgotten with the first

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing by recorded histories
- **Cases:** testing/cases/histories/second-call-of-an-id-is-forgotten-early

## How it showed

Two forked workers sent the same write under the same `amz-sdk-invocation-id`, 27 minutes apart. The second got its answer, and another caller then wrote the key.
Three minutes later, an attempt of the second worker that a proxy had held or repeated took effect. A put replaced the later object, a delete removed it, and a put that had got 412 took the lock.
With ids of its own, the same attempts got 504 and changed nothing. Each answer is promised for 15 minutes.

## Cause

`Decider.repeatIfStillTrue` answers the second call from the first call's row, and `decideNew` keeps that row if a refusal would hide its success. Both write at most a note.
The row stays in its old generation, and may expire a moment later. `AnswerRead.load` reads no note where it finds no answer, so the next attempt is a new write.

## A fix to try

Read the note even without an answer, and give 504 to an attempt that the note does not show to be a new call. `noteIfRetry` must then renew a note of an older generation.
