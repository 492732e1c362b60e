# Forked workers' S3 writes were acknowledged and dropped

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the S3 port
- **Cases:** `http/writes-of-forked-pyarrow-workers-are-dropped`

## How it showed

Three forked pyarrow workers wrote `running`, `done` and `running` to one key, in turn. All got 200, and the key held `done`. No fault was needed.

## Cause

[The fix for hidden retries](sdk-retry-is-a-new-write.md) took an equal `amz-sdk-invocation-id` with equal content for a retry. The C++ SDK draws that id with `PseudoRandomUUID`, whose state a forked child inherits.
No rule can tell "A's answer was lost, and A retries" from "A is done, B's first attempt was lost, and B retries".

## Fix

An attempt under a known id gets only an answer that is right in both stories.

- `attempt=1` is a new write. The sources of the C++ SDK and of botocore count from 1, and may put `ttl=` first.
- Any other attempt is decided in a transaction that is thrown away. If it has the remembered outcome, and would only restamp the version that was written, the answer is repeated. Otherwise the reply is 504.
  This one rule covers puts, copies, deletes, DeleteObjects and buckets. A write that has undone its own condition fails it, so nobody wins a lock through another's answer.
- Once a retry has come, `attempt=1` may be its late original, and is judged as a retry too. A second row under a derived id records that.
- A twin's refusal does not replace a remembered success, or the winner's retry would get 412.

A leader of 0.4.0 is sent the id as `tentative`, which makes it mark a repeated answer. The forwarding node turns each such answer into 504. A port of 0.4.0 sends no number, so a new leader judges its repeats as retries.

| Rejected | Why |
|---|---|
| Counting first attempts, and nothing else | It still drops the write of a worker whose first attempt got 503 |
| Testing only that the written version is in place | Twins both win a lock. A twin's copy of a source that has changed is dropped, and so is the tombstone of a delete |
| Ignoring the id, always or under a leader of 0.4.0 | A retry overwrites later writes again |
| Trusting the ids of some SDKs | Processes that start from one memory snapshot can repeat any generator |
| Keeping "a retry has come" in the answer's own hash | Logging the answer again changes its index, and 0.4.0 would answer 422 |

## Cost

- A true retry gets 504 if another writer came between, or if the write undid its own condition. So does a repeated delete during a migration. All of these got the first answer in 0.4.0.
- After a retry under an id, its twins get 504 for up to 30 minutes, unless the effect is in place. So do all twins while the leader runs 0.4.0. A new call draws another id.
- A proxy that sent `attempt=1` twice made two writes, until [a later fix](s3-retry-is-made-twice.md) narrowed the rule for first attempts.

## Tests

`SharedSdkIdsTest` has each rule, and `HiddenRetriesTest` uses a real SDK. The simulator's `ForkedWorkers` share ids, with lost and overtaken attempts, and `SharedIds` judges each call by itself.
