# Every large fault run fails for want of a log line

- **Kind:** other
- **State:** fixed, before any release had it
- **Found by:** [a model-written review](../review-of-the-speed-work.md)

`faults run --large` passed every checker, and then failed because no listener seemed to have copied a write buffer for a pin.
The rig counts those copies by a line in the listeners' logs. That line was lost when pins came to share one copy. `Maintenance` logs it again.

The job `faults/large` of `.ci/run` is the test.
