# A stopping voter dropped HTTP requests

- **Kind:** other
- **State:** fixed
- **Found by:** [a recorded rolling upgrade](../last-histories-of-0.4.0.md), model-labelled
- **Cases:** none

## How it showed

In a rolling upgrade without faults, a JSON delete began 187 ms after the leader got SIGTERM, and ended in doubt 98 ms later. A 504 takes seconds, so its connection must have broken.
The record did not name the node. `OnCallTest` then showed that a stopping leader or follower closes its port without first failing `/readyz`, although the manual said that a load balancer which checks it is enough.

## Cause

`Node` drained only a listener. A voter handed over the lead, and closed its ports at once.

## Fix

A voter hands over, drains as a listener does, and hands over again in case it was elected meanwhile.

## Tests

`OnCallTest.aStoppedNodeLeavesFirstAndFinishesWhatItHasTaken`. Its follower and leader cases failed before the fix.

## Cost

A voter takes at least 2 s to stop, and up to 5 s more while callers' connections finish.

## What remains

The voters that stop in an upgrade from 0.3.0 run the old code. The runbook and the changelog say to take each out of the load balancer first.
