# The log's time

**Problem.** An entry's time was the leader's wall clock, held from falling. After one write under a clock a year ahead,
every later record had that time, through handovers and restarts. Bills will rest on this time.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Limit how far one entry may advance it | A cluster that was idle or down for a day could not catch up, and a clock that is behind still stalls it |
| Followers refuse an entry that is far from their clocks | A wrong clock then costs availability, and changes Raft's rules |
| A leader with an odd clock hands over | It has stamped entries by then, and it needs the others' clocks anyway |
| The leader polls the others' clocks | A new leader would wait for a round before its first write |
| **Acks carry clocks, and the leader takes the median** | A leader decides nothing before its first commit, so it has always heard a majority |

There is no round-trip correction. A late ack makes a clock seem behind, which can only hold the log's time.

## Two clocks

With one of three voters down there is no median. Taking the lower lets a clock that is behind stall the log. Taking the
median of the two and the last time carried forward lets the leader's monotonic clock set the pace. So the leader picks the
clock nearer to the last undisputed time. That time is not updated during the dispute, or a clock that creeps would lead it
away. We thought that it could never be in the future, so that a clock that is ahead would never win.

That was wrong for a fast oscillator, which drives the leader's monotonic clock too: after 10 s of drift the log followed it, without
limit. Two clocks that drift apart cannot be told from each other, so the earlier now wins. The later wins only if it is within 2.5 s
of the expected time, as after the other's step back, or is nearer to the last entry's time.

A new leader knows only the last entry's time. After a long idle spell it may choose a clock that is behind by less than
that spell. Entries that only advance the time close this gap, down to the length of the election.

A wall clock that ran slow, or had stopped, was at first still followed, since to the leader it looks the same as its own oscillator running fast.
But the slow machine can tell: its wall clock loses time against its own monotonic clock. Acks now carry that loss, and the leader adds it back, never
beyond the other clock. With one faulty voter the result is then never ahead of the sound one. A loss that only brought a clock back to the others, or that
the leader did not watch, is not added: a clock that was once a day ahead and was set right would otherwise vouch for the next one that goes ahead.

A machine on which both clocks are slow is still followed, and `status` says that this may be so. No rule can tell it from the other running fast, and of the two
mistakes, closing billing periods late can be mended and closing them early cannot.

## Entries that only carry the time

Billing periods close by the log's time, which stood still on an idle cluster.

| Option | Why not |
|---|---|
| The mirror writes when it needs time to pass | It would need the right to write, and an archive needs the time too |
| An entry at each period's end | The cluster would have to know every mirror's period |
| An entry after a second of silence | A period would close up to a second late, for the same number of entries |
| **An entry in each second of the log's time that has none** | Chosen. Periods are whole seconds, so they close on the dot. Under load it adds at most one entry a second |

It is an ordinary payload with no effects, dated by the same guard. 0.1.0 could read it, but level 1 logs nothing new. Three tests had assumed
that an idle log stands still, and now expect these entries or cut their node off first.

## On real processes

Three voters under libfaketime, changing only wall clocks. "Off by" is a put's `modifiedMs` against the true time.

| Step | Off by |
|---|---|
| 0.1.0, with the leader a year ahead | A year |
| Clocks set right, every node restarted on this release | Still a year; `status` says so |
| `upgrade` and `reset-time` | Under 0.1 s |
| The leader a year ahead, and then a year behind | Under 0.1 s; `status` names it |
| The same with a third voter down | Under 0.1 s |
