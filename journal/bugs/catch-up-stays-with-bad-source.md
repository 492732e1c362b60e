# A catch-up stays with a source that hangs, or fails at the same block

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the replicated core, and of the listener store
- **Cases:** consensus/catch-up-waits-ten-minutes-for-hung-source, lstore/bad-sector-on-one-listener-blocks-catch-up

## How it showed

A receiver waited 600 s for a source whose disk hung. Another began 28 copies from a listener with a bad sector, and never filled, with three sound voters at hand.

## Cause

A repeated or new manifest counted as progress. And the picker forgot a failure after 2 s, and preferred the source at which a copy could resume.

## Fix

A receiver leaves a source that owes it a chunk for 20 s, or a manifest for 60 s (600 s at format level 1). Each limit doubles when it runs out, so what is slow
everywhere still ends. It also leaves one whose copy breaks off no nearer to its end than before. `SourcePicker` puts such sources last for the rest of the catch-up.

At first, "nearer" compared the missing bytes of different checkpoints. A source that always failed in its last chunk got another whole try whenever that chunk happened to be shorter.
Seed 3 of the last test below ran out of time once checkpoints had gained a settings row. Now only copies of one checkpoint count as progress. The test is unchanged.

## Tests

`CatchUpTest`: `aReceiverLeavesASourceWhoseDiskHangs`, `aReceiverLeavesASourceThatHangsBeforeItHasACheckpoint` and
`aReceiverLeavesASourceThatFailsAtTheSamePlaceAfterEachStart`.

## Cost

A listener whose source serves only a voter for 20 s starts again elsewhere, and so does one whose upstream receiver stalls.

## What remains

The listener with the bad sector keeps its store, and stops for 2 s whenever that block is read. A source that crawls is now left (`SlowSourcesTest.aReceiverLeavesASourceThatCrawls`).
