# A displaced record without its body passes for whole

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the write path
- **Cases:** testing/cases/core/displaced-record-passes-for-whole

## How it showed

A Java program deleted an inline object with `writeReturningPrevious`. The record had no body, as the manual says, but `isPartial()` was false.
`PutOp.of` took it, so putting it back stored an object of 8 bytes with no data, and reported success.

## Cause

`Records.withoutBody` clears the flag that says that there is a body, and the log keeps only that form. Nothing later can tell that a body was left out.

## Fix

The leader has the whole old record when it decides, and sets `body_omitted` in the reply. For retries it logs one empty span for each such record, which older releases pass over.
`isPartial()` is then true, and `body()` and `PutOp.of` throw. Nodes refuse the record too, so an older client, which keeps the field without knowing it, cannot put it back either.

Setting `partial` was rejected: an older client would throw at `location()`, which every collector calls. So was guessing from a small size and no location, which would mark every small imported record.

## Cost

One more field in the protocol, and a few bytes in the log. A leader of 0.4.0 marks nothing, and a node of 0.4.0 leaves the mark out of its JSON. Nor is the change stream's `before` marked, which the manual says never has a body.

## Tests

`DisplacedBodiesTest`, and `WritingTest.aDisplacedRecordThatLacksItsBodyIsPartial`.

An independent model-run review found the changed tests as strict as before. `WriteWeightTest` also demands the mark, and `OldProgramsTest` and `ExportFileTest` skip only the new field, which no stored record can have.
