# A voter with overloaded writes gives its readers too little

- **Found by:** independent model-run testing of reads under overload
- **State:** open

## How it showed

A sole voter's writes were overloaded, and eight Java clients kept 2,000 stats in flight at it. They got 2,300 to 4,000 answers a second, where the manual promises 5,000. In four runs of four, 51,000 to 122,000 reads failed in 15 s. Each failure was replaced at once, which inflates that count.
In one run, 0.6.0 failed none and answered 16,400 a second. Its flood of writes got 1,760 a second, against 2,700. The machine was crowded.

## Cause

[`ReadAllowance`](../reads-under-overload.md#the-node) now refuses the excess that it used to queue. That reads give way to writes is intended.

In the scripted cluster, the clients fall short of the share that is left if the voter also answers slowly. Each refusal shrinks a client's `ReadWindow`, and after one `Remote.isBackingOff` sends nothing while a read is owed. With slow answers, both take long to undo. These are eight clients' answers a second, of 5,000:

| An answer takes | 5 ms | 100 ms | 200 ms | 300 ms |
| --- | --- | --- | --- | --- |
| As it is | 4,993 | 4,375 | 4,326 | 3,584 |
| The window does not shrink | 4,998 | 4,620 | 4,975 | 4,641 |
| No backing off | 5,000 | 4,889 | 4,349 | 3,209 |
| Neither | 5,000 | 5,051 | 5,039 | 5,027 |

The last row is no fix, since the two protect a node from its clients. How long the real voter took over an answer was not measured, so it is not proven that this is the whole cause.

## Test

`BusyVoterTest.clientsGetTheirShareOfAVoterThatAnswersSlowlyAndRefusesTheExcess` is expected to fail. It runs real dispatchers against a model of the voter whose answers take 300 ms. Its controls pass, with quick answers and with a voter that queues the excess. It checks the rate, and not the number of failed reads.
