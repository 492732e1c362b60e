# One operation's attributes turn off the guard for a whole batch

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing by recorded histories
- **Cases:** testing/cases/histories/batch-erases-attributes-of-a-put-back-record

## How it showed

[The manual](../http-front-ends.md#putting-a-record-back) says that a put with no `attributes` field is refused if it puts back an object that has some.
A JSON batch put an object back in another class, with `ifVersion`, beside a put of a new key with attributes. It got 200, and the first object lost its attributes.
Without the second put's attributes, the batch got 400.

## Cause

`WriteRequests.mayNotKnowAttributes` marked the request, and not each put. It took any operation with the field as proof that the whole batch was built by a program that knows attributes.
That is not so where one program gathers others' writes into batches.

## Fix

The request is marked if any put lacks the field, and names the positions of the operations that have it. Each put is judged by its own mark, also where the batch moves an object.
The positions stay out of the write, whose hash may not change.

## Cost

`Request` has one more field, which is left out for older leaders.

## Tests

The case, and `OldCallersTest.eachPutOfABatchIsJudgedByItsOwnFields`.
