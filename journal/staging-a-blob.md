# Holding a blob while it is written

## The problem

A blob needs a holder from before its first byte, or a sweep can delete it. In 0.6.0 that was a part of the declared length, in an upload that became the object.
So bills and quotas [counted bytes that nobody had stored](bugs/store-counts-staged-bytes.md), and counted a replaced object twice.

## The options

Only the last was built. The others were judged by reading the leader's code.

| Option | Log writes for a put | Verdict |
|---|---|---|
| Abort running writes when the store stops | 3 | A kill still leaves the bill, and quotas stay wrong |
| A part of size 0, put again with its size, then a completion | 4 | The new bytes count beside the old until the completion. A put that shrinks an object is refused, or makes another writer's put fail |
| The same, with a put of the location only after such a refusal | 4 to 5 | Two ways to commit, and the other writer still fails |
| A part of size 0, a put of its location, then an abort | 4 | Chosen. It is how a caller's part was already committed, so one path serves both |

## What the choice lost, and what replaces it

- **A completion fails once its upload is aborted, and a put does not.** The put has no birth token, so the leader refuses a location that it has announced as free. In a bucket that was made again without counts it does so for only 15 minutes, which [a stalled writer could outlast](bugs/stalled-put-outlasts-the-leaders-memory.md). A leader of an earlier release may not refuse it at all. So the store confirms a write only if its own abort then finds the upload open, and otherwise answers 504.
- **The declared length also reserved the quota.** Without that, a tenant could fill the volume with writes that it never ends. `StagedBytes` refuses a body that could fit in no case, and answers 503 while a bucket's running writes exceed its quota by 64 MiB. Each store process counts for itself.

## Costs

A put takes four log writes in place of three, and the leader then removes the part in the background. Its speed was not measured.
A GET takes one read in place of two, since the record holds the location. Objects that 0.6.0 stored as one part are read as before.

## A retry's renewal stays

A review proposed to answer 504 to every repeated put, as the simpler rule. But a node answers 200 if the key already holds the bytes, and an SDK fails its call on 504. So every lost answer would fail a job.
The renewal is sent under the call's key, and the leader refuses it if it would add a version. `ObjectStoreS3Test.anEqualPutUnderAKnownIdAddsNoSecondVersion` and `ObjectStoreRetriesTest.aRetriedCopyAddsNoSecondVersion` show that.
