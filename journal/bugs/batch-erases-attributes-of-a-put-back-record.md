# One operation's attributes turn off the guard for a whole batch

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing by recorded histories
- **Cases:** testing/cases/histories/batch-erases-attributes-of-a-put-back-record

## How it showed

[The manual](../../docs/reference/json-api.md#putting-a-record-back) says that a put with no `attributes` field is refused if it puts back an object that has some.
A JSON batch put an object back in another class, with `ifVersion`, beside a put of a new key with attributes. It got 200, and the first object lost its attributes.
Without the second put's attributes, the batch got 400.

## Cause

`WriteRequests.mayNotKnowAttributes` marks the request, and not each put. It takes any operation with the field as proof that the whole batch was built by a program that knows attributes.
That is not so where one program gathers others' writes into batches.

## A fix to try

Let the request name the positions of the puts that lack the field. They must stay out of the write, whose hash may not change.
