# A voter with overloaded writes gives its readers too little

- **Found by:** independent model-run testing of reads under overload
- **State:** open

## How it showed

A sole voter's writes were overloaded, and eight Java clients kept 2,000 stats in flight at it. They got 2,300 to 4,000 answers a second, where the manual promises 5,000. In four runs of four, 51,000 to 122,000 reads failed in 15 s. Each failure was replaced at once, which inflates that count.
In one run, 0.6.0 failed none and answered 16,400 a second. Its flood of writes got 1,760 a second, against 2,700. The machine was crowded.

## Cause

[`ReadAllowance`](../reads-under-overload.md#the-node) now refuses the excess that it used to queue. That reads give way to writes is intended. The clients probably fall short of the share that is left because they pause after each refusal, but that is not traced.

## Test

None yet.
