# A write that got 504 must not land later

**Problem.** Hold a listener's bytes to the leader. A put of v1 gets 504, and the SDK's hidden retry succeeds on another
node. Put v2, and heal the link: the key is v1 again, though the application saw only successes. A forwarded write had no
deadline, and only a later write of the same node's session settled it.

## Options

None was built but the last; the others fail on paper.

| Option | Why not |
|---|---|
| Reset the connection before the 504 | The bytes may already be in a proxy, or in the paused leader's socket |
| Fence the session before the 504 | That is a write, and the 504 comes because no write gets through |
| A deadline in wall time | It needs clocks that agree. One a minute out would refuse every write, or none |
| A deadline in the log's time | That time may stand still, which is the unsafe direction |
| **A deadline on the leader's own clock, learned from its replies** | It needs only rates to agree, and no message of its own |

## How it works

Each reply to a bounded write carries the leader's clock and an id for that spell of leadership. The forwarder adds nine
tenths of the time that it has left, less a second. The leader judges the bound when it decides, not on arrival, because a
write can wait seconds for its rows. A bound under another id counts as passed. Its refusal brings a fresh reading, so the
first write after a change of leader or a long idle spell costs one more commit.

The order then follows from the log. A write decided in time precedes whatever that leader decides later, and a new leader
either has it in its log already or never commits it.

## What was easy to get wrong

- **A retry must be looked up before its bound is judged.** Otherwise a write that happened is reported as refused.
- **The client gave up early** when it could learn no more, such as after `SESSION_EXPIRED`. It now holds the answer until
  the deadline. For the same reason a stopping node waits for its forwarded writes.
- **A suspended machine's monotonic clock stands still.** With one voter nobody takes over, so the leader's clock for bounds
  also counts forward jumps of the wall clock. A false jump costs a retry.
- **The first fault for real processes could not fail.** With the bound removed, it still passed. A busy node's next write
  settles its held ones, so the fault now kills the listeners first. It passed again: the leader's reply to the first held
  chunk reset the connection before the rest arrived. With both mended, a run without the bound had 2 violations among
  six 504s. Random simulation has the same blind spot, so [guards.md](guards.md) relies on scripted stories here.

A caller whose connection breaks gets no 504 and no such promise, unless it waits 5 s. Java callers have no bound, since
their timeouts may be shorter than the margin, and their own later writes settle earlier ones.

## Writes taken from a former leader

When the client learned of a new leader, it marked the writes that it had sent to the old one as in doubt, and sent them
again. If the session had expired meanwhile, each ended as unknown, though its refusal was already on its way: 800 of
4,000 in one run. Waiting for the old leader would stall writes whenever it is paused, and a grace period only moves the
fault to a longer pause. So the old attempts stay open while the new ones go out, and only a call that gets
`SESSION_EXPIRED` waits for them.
