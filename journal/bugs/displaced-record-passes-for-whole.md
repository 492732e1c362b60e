# A displaced record without its body passes for whole

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the write path
- **Cases:** testing/cases/core/displaced-record-passes-for-whole

## How it showed

A Java program deleted an inline object with `writeReturningPrevious`. The record had no body, as the manual says, but `isPartial()` was false.
`PutOp.of` took it, so putting it back stored an object of 8 bytes with no data, and reported success.

## Cause

`Records.withoutBody` clears the flag that says that there is a body, and the log keeps only that form. Nothing later can tell that a body was left out.
