# One S3 write got two different refusals in an upgrade

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** a model-run reading of the S3 port against the fault run's checks of retries
- **Cases:** none

## How it showed

Under a leader of 0.4.0, a put or delete whose `If-Match` lists several etags could get 412, and its retry 404 with the same index. The key existed at that index.

## Cause

`OldLeaderWrite` took the refusal from its own stat, and the index from the answer that the leader remembered. The key could also change between that stat and the first answer.

## Fix

When the stat fails, the port sends the write with the first of the caller's etags, and passes on the leader's answer.

## Cost

Under a leader of 0.4.0, such a refusal takes one more round trip, and its retry gets 504, as that of any other write does.

## Tests

`S3ConditionsTest.aListOfEtagsGetsTheAnswerThatAnOldLeaderRemembers`.
