# Pipelined renames exhausted the leader's heap

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing under stress
- **Cases:** stress/pipelined-renames-exhaust-leaders-heap

## How it showed

Clients moved the same large objects from folder to folder, with thousands of batches in flight. A leader with a 1 GiB heap exited with
`OutOfMemoryError`, and at 2 GiB other callers' writes stood still for up to 21 s.

## Cause

The leader counted only the records that it had read. A rename whose source was decided and not yet applied read nothing, and copied the
whole record. `Records.withoutBody` also parsed each one on the deciding thread.

## Fix

`Epoch` charges such a source to the same limit before it decides the write, and answers `UNAVAILABLE` if the limit is reached. Making
the write wait would deadlock, since no entry is retired while an older write is undecided. `withoutBody` cuts the bytes, and the
records of `returnPrevious` are written without being parsed.

## Tests

`WriteWeightTest.renamesOfRecordsThatAreNotYetAppliedCountTowardTheLeadersMemory`.

## Cost

A caller that chains more than 1/64 of the leader's heap in renames without waiting is told to retry, and a later link of its chain
can then get `NoSuchKey`. That was already so at the other limits on writes in progress.
