# One wrong clock stretched or ended a rotation's overlap

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of the known bugs
- **Cases:** known/leaders-clock-stretches-overlap, known/leaders-clock-ends-overlap-for-good

## How it showed

A leader whose clock was a day ahead made an overlap of 2 s last a day. One that was two hours ahead for three seconds ended an overlap of an hour for good.

## Cause

The leader set the end, and logged the retirement, by its own wall clock. Each node also judged keys by its own.

## Fix

The leader uses the time on which the voters agree, as the log does. Until the retirement is logged, a node refuses the old keys only if both its own clock and the log's time have passed the end.
The log's time alone was rejected: it can be stuck far ahead until `reset-time`, and would then end every overlap at once.

Independent model-run testing of this fix broke it: of two clocks that disagree the log takes the earlier, so a follower whose clock had stood still put the end in
the past. An overlap now begins only while a majority agrees on the time.

## Tests

`TlsAccessTest.theLeadersOwnClockNeitherStretchesNorEndsAnOverlap`, and `noOverlapBeginsWhileTheVotersClocksDisagree`. `OverlapClockTest` shows the refusal on real nodes.

## Cost

An overlap ends up to a second late.

## An overlap that was never applied

A node judged by what it had applied, and so did the task that logs the end. So a sole voter whose apply hung took old keys' writes past the end.
`Decider` now refuses such a write once both the entry's time and the voters' agreed time have passed the decided end (`SettingsTest.anOverlapEndsByTheVotersClocksThoughNobodyLogsItsEnd`). That costs each write of a token or S3 key one more lookup.
