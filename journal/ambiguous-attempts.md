# What an attempt under a known id gets

**Problem.** An SDK's id does not identify a call, since [forked workers draw the same ids](bugs/forked-workers-writes-are-dropped.md). Release 0.5.0 looked for other proof that an attempt was new: `attempt=1` with a later date.
That guess was wrong, and [the CRT client's retry undid later writes](bugs/crt-clients-retry-is-made-twice.md). It also repeated the first answer where the data was in place, which [gave a worker's put no version of its own](bugs/forked-workers-equal-write-is-skipped.md).
Each earlier repair had added a case: up to three rows for each id, and a table of 100,000 watched keys in the leader's heap.

## Options

Only the last was built.

| Option | Why not, or its cost |
|---|---|
| Distrust attempts with `max=1` or the CRT's `User-Agent` | It mends one SDK. The next one, or a proxy that signs again, loses data in the same way |
| Admit a first attempt that is signed after every retry | It is that bug again |
| Repeat the first answer while the data is in place | A twin's acknowledged put has no new version, so a cleaner's `ifVersion` removes it |
| 504 for every known id | Safe, but [5 of 160 tasks that shared one marker failed](bugs/s3-retry-is-made-twice.md#what-the-fix-broke) with no fault |
| Repeat a refusal that is still true | Safe too, and it would spare some 504s. It is a third outcome to explain and check, for a call that fails anyway |
| Let an id expire although attempts keep coming | A stuck worker would get through every 30 minutes, but [a held attempt could follow its call's answer](bugs/second-call-of-an-id-is-forgotten-early.md) |
| **Apply it again if it has no condition and its data is in place, and otherwise 504** | A true resend gives equal bytes a new version. Forked workers that repeat a write after the key has changed get 504, with no fault |

A condition rules out a second success even where it still holds, as `If-Match` does when the put leaves the same etag. So does an earlier refusal, or a call that was told of it could take effect.
`Decider.mayApply` is the whole rule. An id takes one row, and `WatchedKeys` is gone. Speed was not measured.

Nodes no longer send an attempt's date. A leader of 0.5.0 takes no undated attempt for a new call, so either the node or the leader being new is enough.
The 504 now has the code `OUTCOME_UNKNOWN` on the wire, where it had `INTERNAL` for the sake of 0.4.0. That needed no format level, since 0.5.0 goes by the cause.

## Dating a chosen key

[No bounded memory can tell](bugs/sdk-retry-is-a-new-write.md#what-remains) a forgotten key from a new one, unless the key carries its own date. A birth token names the history and the generation of answers, so it needs no clock.
If the leader still holds that whole generation and finds no answer, the key is unused.

| Option | Why not, or its cost |
|---|---|
| A separate header for the token | A caller that renews its token between attempts, as it would any credential, defeats the check |
| Refusing a key without a token | It was built, and taken back. A program that keeps to the promised 15 minutes gains nothing from a 400 on every write, and a write with no key at all is accepted |
| Answers in backups and archives | It covers a restore, but not expiry |
| **The key may begin with the token** | A bare key keeps its limit. Nodes of 0.5.0 see an opaque key, so no field is new |

## Evidence

`ForkedWorkersModelTest` runs 100 seeds of workers, resends, other writers and changes of leader, and judges each id by the log. `LostAnswersTest` has a seeded run of dated keys across expiry and restores.
The fault rig used to require one answer for all of an S3 call's attempts. It now records a further attempt as a `Resend`, which may only give the call's own data a new version.
Its first form let four planted lies pass: a lost attempt that deleted after its call's success, a resend with an earlier index, one beyond the log's end, and a read that missed one. `SameAnswersTest` now holds all four.

Calls of eight kinds went through real nodes of 0.5.0 and 0.6.0, in each order and under each leader. No retry undid a later write, leaving out those whose nodes and leaders all ran 0.5.0.
A leader of 0.5.0 still repeats a first answer while its data is in place, even to a put with `If-Match: *`.

## Details that the manual leaves out

These held for 0.6.0.

### Retries and late requests: writes whose outcome is unknown

A JSON or S3 write that gets 504 may have happened, but **it never takes effect after a write that begins later.** The leader refuses a write about 3.5 s after it reached the forwarding node's machine, and that node waits at least 5 s before it gives up.
So the 504 may take 10 s at a busy node, or longer at a paused one.

### Retries and late requests: operators' requests

A command whose outcome was unknown cannot undo your next one. The leader refuses a delayed administrative request once it has accepted a later one or been replaced, and in any case after 5 s.
Commands that run at the same time take turns, and one that dies delays the others by at most 2 s.
