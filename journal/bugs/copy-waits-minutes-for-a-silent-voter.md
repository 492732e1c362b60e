# A listener waits minutes for a voter that sends nothing, although another listener offers

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** tracing a failure of `SparingTest` after a change to the tree

## How it showed

With every voter sending at a crawl, listeners began to offer checkpoints after ten minutes. The last newcomer took one five minutes later, just inside the test's limit or just outside.

## Cause

A receiver's patience doubles with each source that hangs, so that a copy which is slow everywhere still ends. It had reached 320 s, and nothing looked for new sources meanwhile.

## Fix

After 20 s without a chunk, a receiver leaves a voter if a listener offers. It does so once for each voter.

## Tests

`SparingTest.theyFillTheCrowdAfterTenMinutesIfEveryVoterSendsAtACrawl`. Its crowd now fills in 11 minutes, and took over 15.

## Cost

None measured.
