# `export --deleted` ignores all after a later gap

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the archive
- **Cases:** leads/deleted-export-ignores-all-after-gap

## How it showed

The export listed keys that were written after a gap, and its import revived one that had been deleted on purpose.

## Cause

`Archive.deletedBetween` read only as far as the next gap.

## Fix

It refuses, and names the gap: a key that was written and deleted inside it leaves no trace. With `--across-gaps` the operator vouches that
there was none, and the files after the gap are read too.

The same reading showed that one bucket's export was not compared with the log's count and digest. All buckets are now replayed and
compared, and the one is written.

## Tests

`ArchiverTest.entriesThatLeftTheLogAreRecordedAsAGapWithABaseAtItsEnd`, and in `ReplayTest`,
`acrossAGapThatIsVouchedForKeysThatWereWrittenAfterItAreLeftOut` and `aChangeThatTheLogNeverHadIsFoundByItsDigest`.

## Cost

One bucket's export sorts every bucket's changes, so it needs the scratch room of a whole export, and most of its time.
