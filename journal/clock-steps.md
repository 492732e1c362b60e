# Telling a step of the clocks from an outage

**Problem.** If most voters' clocks jumped ahead, billing periods closed too soon and said that they were exact, and an archive gave the wrong
index for a time. Only a prompt `reset-time` showed it. The log of such a jump is the log of an outage, whose periods are exact, so no rule on the log
alone can be right. [The bills' entry](bugs/exact-bills-after-wrong-clocks.md) has the rules that 0.3.0 tried.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| Doubt every jump of the log's time until an operator confirms it | Every outage of 5 s would stop billing, and operators would learn to confirm without looking |
| The mirror compares entries with its own clock | It says nothing about entries that it reads late, and two mirrors could disagree. It later became [a second check](outside-clock.md) |
| Log only that the log's time is ahead of the clocks | That shows only after the clocks are corrected, and does not say since when they were wrong |
| Each voter reports its own steps, and the leader counts them | It needs a field in each ack, and a rule for steps that come minutes apart. What matters is whether the median moved, which the leader sees by itself |
| **The leader compares the voters' time with its monotonic clock at each entry** | Both clocks run on through an outage or a pause. The record goes into the first entry that the step dates, so no reader sees a wrong time without it |

## The rules

`ClockWatch` finds the steps, and `ClockHistory` turns them into spans of doubtful time, in the setting `time-doubts`. The mirror and the archiver copy that
setting and judge nothing themselves, so they agree, and a snapshot tells them what happened in a gap.

- A difference of over 5 s is a step. A difference that grows by less than one part in eight is taken for drift, since a time daemon may slew that fast.
- A span stays open until its steps add up to nothing, or `reset-time` confirms the clocks. Its periods are provisional meanwhile.
- A single step forward that is confirmed leaves no doubt: the machines were suspended, or the operator vouches for the time. It is remembered in `time-restarts`, in case the clocks later step back.
- A new leader goes on from its predecessor's [reference](bugs/jump-at-an-election-leaves-a-bill-exact.md). If no voter has one, it asks its own clock what happened since the last entry (`OwnClockSteps`). If its process is younger than that, or its clock disagrees with the others, it records the jump in `time-restarts`, and [doubts it if it is long](bugs/clocks-that-nobody-watched.md).
- A step back that the seen steps do not explain reaches back to those unwatched jumps, or else 31 days.

## What went wrong

- An ack that is late makes a clock seem behind, and its catching up would look like a step. So until [timed readings](bugs/pause-logged-as-a-jump.md) prove the clocks to be behind,
  a loss counts as neither a step nor a fast drift.
- That did not cover a leader's first reading. With all three voters paused for 12 s, 1 ms after an election, the leader had no reading left, took the last entry's time
  for the clocks', and then logged a step of 12,141 ms. It was found by reading, and a scripted test that tries 16 moments confirmed it. A pause of 8 s did not show it, since
  readings last for 10 s. For five seconds after a first reading that may be late, a jump is now judged as a new leader would judge it.
- Test rigs that pass the time by stepping all wall clocks now get provisional periods. They must move the monotonic clocks too, or confirm each step.

## Cost

Each entry takes one more reading of the monotonic clock. That was not measured. Both settings hold at most 256 lines, and merging two lines only widens the doubt.
A right correction of most clocks by over 5 s costs one confirmation. So does a suspended machine that still leads when it wakes, such as a laptop that runs `up`.

## Tests

`ClockStepsTest` scripts steps and outages on 1, 3 and 5 simulated voters. In every random run of the simulator, `NoFalseSteps` requires that nothing is in doubt unless a clock
was stepped or a machine suspended. The fault rig steps a minority's clocks, and fails if a complete period ever changes. `ClockStepTest` steps all clocks of real processes.

Seeds 0 to 999 passed, and so did one run of the rig with 13 faults, four of them steps and three of them kills of every process. The rig never steps a majority's clocks.
