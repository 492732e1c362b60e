# Periods that a reset under 0.2.0 left unmarked stayed exact

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** a lead from independent model-run testing of billing
- **Cases:** none

## How it showed

Under 0.2.0 the clocks jumped four days on 3 December, and were reset on the 9th. The six periods in between were wrong, and kept `complete` 1 under 0.3.0.

## Cause

0.2.0 marked only the periods that end after the true time, and recorded no reset in the database. The migration to format 3 judged only later resets.

## Fix

The migration to format 4 finds each old reset by its trace: a period that begins before the previous one ends, or an incomplete period with no time missing.
`UnrecordedResets` marks back to the first period of the 31 days before it that can have held a jump of that length. It also records the reset, so that a later gap does not take it for a new one.

A reset that lay in a gap left no such trace. But the cluster still has the setting `time-reset`, with the last reset of 0.2.0, which no pin had ever served. A pin now gives it as `old_reset`,
and an empty value proves that 0.2.0 made none. The meter asks until a node tells it, and `HiddenResets` then marks:

- nothing, if there was no reset, or for a gap after the meter had met the last one;
- otherwise the periods before each gap up to that reset, back to the first of the 31 days before that can hold a jump. The setting overwrote any earlier reset, so its own length bounds nothing;
- the same for each gap of format 2 in a log that the database has since left, since nobody can be asked about that.

| Rejected | Why |
|---|---|
| Mark before every gap of format 2 | It costs up to 31 days of right bills in every cluster that never ran `reset-time` |
| Serve `time-reset` among the settings | Its absence would mean either no reset or an older node, and it would go into backups and restored clusters |
| Treat it as one more `time-reset/N` | A short second reset hides a long first one |

Until a node has told it, the migration makes every period provisional from 31 days before the first gap that 0.2.0 closed. `BillingFixtureTest.andThoseBeforeAGapAreProvisionalUntilANodeCanTellOfResets` shows that.

The first version stopped judging once the feed said that it was caught up. A feed says so before its first reply, so the gap came after the last judgement. It now stops once the meter has passed the index of the pin that told it.

## Tests

`BillingFixtureTest.periodsThatAResetUnderFormatTwoLeftExactAreMarked`, on dumps from the real 0.2.0 and 0.3.0, asserts that the six periods are unmarked before the migration and marked after it.
`soAreThoseBeforeAResetThatStayedWithinItsOpenPeriod` has the other trace.
`WrongClocksTest.aResetInAGapIsFoundThoughTheSecondReleaseMadeIt` had been expected to fail. Its model of 0.2.0 had wrongly kept no setting at all. The five tests after it cover an overwritten reset, a node that is upgraded later, and what stays exact.
It was also run once by hand on the real 0.2.0, with periods of 2 s: a jump of 15 s, and its reset in a gap. All 13 periods before the gap were exact, and after the upgrade all were marked, also the right ones before the jump.

## Cost

A jump of under two periods fits anywhere, so up to 31 days of right periods may be marked. Their amounts stay, and `--allow-incomplete` bills them.

## The fix in 0.6.0

A reset in a later gap was marked only once the mirror had reached a node of 0.4.0 or later. A mirror now reads from no earlier node.
