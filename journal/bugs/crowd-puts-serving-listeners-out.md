# A crowd of empty listeners puts those that serve out of service

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** [a run with a thousand listeners](../clusters-at-release-0.6.0.md#a-thousand-listeners)

## How it showed

When 978 listeners with half a core started empty, only 8 of the 24 that had served went on doing so.

## Cause

In [the model](../a-copy-keeps-its-gains.md#the-crowd), the crowd asked those few for places, each with a handshake, and then took four feeds from each. A listener went on sending however far behind it fell.

## Fix

A filling listener seldom asks one that serves, and one that replays seeks no better place. A listener that is falling behind sends no chunks, and no entries to nodes that have yet to serve.

## Tests

`FillStudyTest.aCrowdLeavesListenersWithLittleTimeToSpareInService` and `SlippingListenerTest`.

## Cost

A copy from a busy listener pauses for up to 5.5 s at a time, as do all copies from listeners when the voters fall silent.

## What remains

With 288 newcomers, the twelve that served still lose 4 to 58 s together, late in the fill. `FillStudyTest.soDoesACrowdOfHundreds` shows it. No real machines have run the fix.
