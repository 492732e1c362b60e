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

- From its second refusal, a write pauses by itself, and is tried after the others (`RefusedWrite`).
- If the leader has served another write since it last refused this one, the refusal pauses nobody else. The write then gives up its id, so that the session does not fill up behind it.
- Refused reads no longer pause writes.

A write keeps its id if any attempt is in doubt, or it could apply twice. Such a write can still fill the session before its deadline.

| Option | Why not |
|---|---|
| A new `Cause` for refusals of one write | Older leaders would not send it, and a leader that is short of memory cannot say which other writes would fit |
| Never pause the leader | In an overload, every waiting write would go on being sent |

## Cost

A write that follows a lull may still wait up to 125 ms. While a leader refuses everything, newer writes probe it before older ones.

## Tests

`RefusedWriteTest`.
