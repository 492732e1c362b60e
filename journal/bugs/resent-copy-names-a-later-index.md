# An S3 copy that was sent again names a later index

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories
- **Cases:** testing/cases/records/resent-copy-names-a-later-index

## How it showed

A leader's reply to a forwarded CopyObject was lost. The copy had taken effect at index 1635, and the caller got `x-quarry-index: 1648`. If the source is replaced in between, the reply gives the old source's etag under an index that has the new one.

## Cause

A repeated answer has no etag, so `ObjectCopy.onCopied` stats the target. `Exchange` then sends the index of that stat.

## Fix and test

The answer keeps the write's index. A refusal under an old leader still names the index at which it was logged, since its retries do.
`S3ConditionsTest.aCopyWhoseResultLacksTheEtagNamesTheIndexOfItsWrite`.
