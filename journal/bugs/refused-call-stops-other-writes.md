# One refused call stopped a client's other writes

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the client
- **Cases:** client/one-refused-write-stops-a-clients-other-writes, leads/one-refused-batch-stops-a-nodes-http-writes

## How it showed

While the leader refused a quota or a large batch, that client sent no other write. A node forwards HTTP writes through one client, so one caller held up all the others.

## Cause

Every refusal paused the whole leader, and the client then always probed with the refused write. Refused reads paused writes too, and reads reach a leader when the listeners fail.

## Fix

- From its second refusal, a write pauses by itself, while the others go ahead (`RefusedWrite`).
- If the leader has served another write since it last refused this one, the refusal pauses nobody else. The write then gives up its id, so that the session does not fill up behind it.
- Refused reads no longer pause writes.

A write keeps its id if any attempt is in doubt, or it could apply twice. Such a write can still fill the session before its deadline.

| Option | Why not |
|---|---|
| A new `Cause` for refusals of one write | Older leaders would not send it, and a leader that is short of memory cannot say which other writes would fit |
| Never pause the leader | In an overload, every waiting write would go on being sent |

## Cost

A write that follows a lull may still wait up to 125 ms.

## What the first fix broke

It tried such a write only after all others, so on a full connection it starved until its deadline. Independent model-run testing of the fix saw batches fail under an overload with faults, where the client of 0.4.0 failed none. The write now goes first once its pause is over and the leader has served another. Always sending it first failed `aBatchInDoubtKeepsItsId`: its refusal paused the leader before any other write could show that it serves.

The rest of that difference is the price of [the deadline that each write carries](abandoned-native-write-overwrites-a-later-one.md). The leader takes a write only in about the first 8 s of a 10 s timeout, so a queue of 8 to 10 s now gives clean refusals.

## Tests

`RefusedWriteTest`.
