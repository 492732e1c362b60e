# After a power cut, sound voters waited for a newcomer that had never voted

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** the simulator, and independent model-run testing of the known bugs
- **Cases:** known/dead-newcomer-blocks-power-cut-recovery, known/power-cut-waits-for-whole-checkpoint-copy

## How it showed

A voter was added, answered, and died or was still copying its checkpoint. After a power cut, three sound voters waited for it: for good, or for the whole copy.

## Cause

A joining member is on the roll once it is named, and the leader named it at its first answer.

## Fix

The leader names a newcomer only once it has stored the newest membership, so one that is copying or cannot write is not on the roll. It takes the name back when the member has been
silent or stalled for 10 s (`MembershipRules.unname`). That equals a removal and an addition. A separate "armed" entry was suggested, but the naming can serve as one, and needs no new format.

## Tests

`NewcomersTest`. `QuorumModelTest` has the event `UNNAME`, and finds no fork with it. It already allowed a naming to come late.

## Cost

An addition takes one more round trip.

## What remains

- A power cut within 10 s of the death of a newcomer that had caught up still needs it, or `--trust-disk`. From two voters to three, "never promoted" and "promoted on a voter that was then
  rolled back" look the same. `NewcomersTest` has this as expected to fail.
- A *voter* that is copying a checkpoint answers no roll call, so the cluster waits for its copy (the second case, with `--emptied`). `--trust-disk` on the others ends the wait.
