# A repeated S3 put named a later log index

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** CI's fault run, `--seed 998072205 --large --voters 3 --listeners 4 --seconds 180`
- **Cases:** none

## How it showed

One of 14,107 repeated writes got 200 at index 27690, where its first attempt had got 200 at 17575. It took effect once. The same seed had also passed.

## Cause

The manual gives a retry the earlier answer, or 504. But since `b9ee0077`, a retry that found an equal record under another version got the earlier outcome with the current index.
Each put of a fault run has bytes of its own, so that takes other clients renaming the object away and back. The run's history was not at hand, but no other branch of `Decider` gives a success a new index without applying it.

Had the first answer been lost, the caller would have been told of a write at an index where the log has none.

## Fix

A repeated answer is the remembered one, whole. That was already so for deletes and refusals.

| Rejected | Why |
|---|---|
| 504 once the version differs | [Forked workers that write one marker](s3-retry-is-made-twice.md#what-the-fix-broke) would fail again, with no fault |
| Letting `SameAnswers` accept a later index | It checks what the manual says |
| The current index for `attempt=1` alone | A proxy's resend would still get two answers |

## Cost

A forked worker that is given its twin's answer also gets the twin's `x-quarry-index`. Its object was in place at that index and is now, but other data may lie between. [That has since been narrowed](forked-workers-equal-write-is-skipped.md#fix).

## Tests

`RepeatedWritesModelTest` repeats writes on three keys, with overlapping attempts and crashes, and failed at its first seed.
`anEqualWriteByAnotherCallLeavesTheEffectInPlace` had required the later index, and now requires the first reply.
