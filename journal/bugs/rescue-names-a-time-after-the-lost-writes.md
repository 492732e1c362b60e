# A rescue names a time after the lost writes

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of earlier leads
- **Cases:** leads/rescue-names-a-time-after-the-lost-writes

## How it showed

The clocks had once been two hours ahead. The rescue told writers to repeat their writes from two hours after the one that was lost.

## Cause

It printed the log's time, which never goes back.

## Fix

If a recorded doubt about the clocks is open, or reaches that time, the rescue names the start of the doubt. Clocks whose error was never seen leave no evidence.

## Cost

Writers may repeat more than was lost.

## Tests

`StoppedNodeSourceTest.aTimeInDoubtIsReplacedByTheStartOfThatDoubt`.
