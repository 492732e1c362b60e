# Writes that read ranges exhausted or stalled the leader

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the write path, and under stress

## How it showed

- 600 `begin-upload`s for a key with 900 open uploads ended a leader with 2 GiB. So did 40 completions that each left out one of 10,000 parts, at 256 MiB.
- 60,000 `begin-upload`s for different keys stopped every other write for 18 s.

## Cause

A scan asked for room only before it began, and its rows were charged only when they reached the deciding thread, without their keys. It went on after the lead was lost.
Each range also looked at every pending row, and all ready writes were decided in one turn, so a burst took quadratic time.

## Fix

- Scans have a budget of their own. Each row is charged on the reading thread before it is copied, and is released when its write is decided. While there is no room, one write reads on and the others wait.
- At most 1,024 steps are queued for the reading threads, and scans end with the epoch.
- `PendingRows` keeps a sorted view. Only a read of a range extends it, so plain writes pay nothing.
- A turn decides at most 8,192 keys.

Three choices were not the obvious ones. Charging scans to the budget of old records, as suggested, would have kept the leader alive, but a full budget there refuses every other caller's write.
The write that reads on is the latest to have stopped, not the oldest: each has one second, and under a flood the oldest would always run out of time.
Counting a key's uploads without their values was left out, since the budget is enough.

## Cost

A leader may hold a 64th of its heap more, up to 32 MiB, plus one write's ranges. Under such a flood, a scan that has waited a second is refused as `UNAVAILABLE`, and retried.

## Tests

`RangeMemoryTest`. In the burst of 60,000, the other caller's longest wait is now 3.8 s on busy cores, where 60,000 plain puts had given 3.1 s.
