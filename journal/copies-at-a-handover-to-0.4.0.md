# S3 copies get 504 when a voter of 0.4.0 takes the lead

Independent model-run testing of clients and connectors found this with `testing/cases/clients/copies-get-504-when-an-old-voter-takes-the-lead --from-new`.

## What happens

An upgraded leader stops, and a voter of 0.4.0 takes over. S3 copies that are in flight through an upgraded node get 504: 11 of 10,993 and 23 of 12,466, with five handovers in each run.
Every retry got 200, and nothing was lost or wrong. With all nodes old, all new, or a new listener under old voters, none of 37,698 failed.

The cause comes from reading. The handover leaves an attempt in doubt. A copy carries a test of its source that 0.4.0 cannot make, so `NewFields.refusalByFourthRelease` refuses the resend.
That refusal says nothing of the first attempt, so the outcome is unknown, and `OldLeaderWrite` does not run.

`testing/cases/retries/upgrade-under-load`, which expects no failed call, met the same 504 in one run of three. That was apparently between two old leaders, and was not traced.

## The decision

It stays, because it breaks no promise. P7 says that an unknown outcome is reported as such, and the runbook promises a handover without failed requests only to Java clients. The changelog's upgrade steps mention it.

| Rejected, without being built | Why |
|---|---|
| Run `OldLeaderWrite` after the doubt | It is another write. If the first attempt succeeded, a copy without a remembered id is made twice, perhaps over a later put |
| Resend under the same id without the test | If the first attempt did nothing, the copy is made unchecked |
| Ask for the first attempt's result with a write that cannot succeed | It may be sound, but it adds a path to the client's handling of doubt, to spare a retry during one upgrade |

The cost is that a caller without retries sees the 504. As after any 504, [an SDK's retry may get 504 too](../docs/concepts/retries.md#an-aws-sdks-retries).
