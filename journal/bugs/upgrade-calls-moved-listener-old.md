# `upgrade` called a listener old that had just moved

- **Kind:** other
- **State:** fixed
- **Found by:** [a recorded rolling upgrade](../last-histories-of-0.4.0.md), model-labelled
- **Cases:** none

## How it showed

`upgrade` failed with `upgrade these nodes first: listener-1`, 16 s after that listener had first served on the new release. It had changed its parent in the same second as the refusal.

## Cause

Until a new child reports, its parent lists it with only an id, an address and a place in the tree. The leader read the missing level as level 1.
The command looks at the directory for 3 s, so the more listeners move, the likelier it was to fail.

## Fix

A missing level makes the leader answer that it is busy, and the command asks again.

## Tests

`ClusterLevelTest`. It tests the decision alone, and no test makes a real listener move at that moment.
