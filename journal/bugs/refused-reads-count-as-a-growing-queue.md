# A client shed a burst when a node refused part of it

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of reads under overload, before 0.7.0's release

## How it showed

In the scripted cluster, a listener refused reads for 2.5 s during one burst of 3,000. Half of them failed with "Reads are arriving faster than the nodes can answer them", though none had arrived since.
Real pipelines of stats at a voter with overloaded writes failed with that message too. Those were spread over several clients, whose queues could truly grow, so they do not prove this cause.

## Cause

Refused reads return to the client's queue, and each refusal cuts the node's window. `LoadShedding` took that for growth.

## Fix

It counts the reads that nodes owe together with those that wait.

## Tests

`OverloadTest.refusedReadsThatReturnToTheQueueAreNotTakenForNewOnes`.

## Cost

One sum over the nodes, four times a second.
