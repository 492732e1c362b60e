# Copies from the first moments of a restore lost every later write

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the quorum rules
- **Cases:** early-images-of-restore-lose-writes

## How it showed

The folders of three restored voters were copied while only one had started, and put back across a reboot. That one logged that it lacked an entry, and voted all the same. None of 20 acknowledged keys was left.

## Cause

One lost disk of three is a minority. A watermark said nothing of a blank candidate, since voters that are restored again find their earlier cluster's. So the lost entry barred nobody.

## Fix

A candidate that has yet to join a history must have the watermark of every voter that has lost data, whatever its history. Voters that were all restored again have lost nothing, so they elect as before.
The loss is saved with the voter's state, so the rule outlasts a restart. It also covers an emptied voter beside copies from before the first start.

## Tests

`QuorumModelTest` has the event `first_images`, at both levels. With `ELECTS_A_BLANK_LOG_BESIDE_A_LOST_ONE` it finds the fork.
`OldFoldersTest.oneEarlyImageThatIsNoticedStopsThoseThatAreNot` tries twice, and then brings the right folders back.

## Cost

Where voters are created or restored again beside their old watermarks, one that starts on an empty or damaged folder before the first election now stops that election. Create or restore that one too.
So does a folder that 0.2.0 restored and started there without an election: it noted no watermarks, and is the same as an early copy.

## What remains

If no voter had started when the copies were taken, [they are a second `restore`](early-images-pass-a-roll-call.md).
