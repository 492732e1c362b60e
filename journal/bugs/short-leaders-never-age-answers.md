# Leaders that each lasted under 30 s never aged the remembered answers

- **Kind:** other
- **State:** fixed
- **Found by:** a reading of the code, in independent model-run testing by recorded histories
- **Cases:** none

## How it showed

In a unit test with a new leader every 29 s, an answer was still stored after two hours. Under load the voters' disks would fill. It was not tried on running nodes.

## Cause

A leader logged only whole steps of 30 s, counted from its own start.

## Fix

A new leader also logs the part of a step that has passed: after 1 s, then 2 s more, then 3, until it logs only steps. Its successor goes on from there. No time counts twice, so no answer ends early.
The part is a third number in the `answer-clock` setting, which 0.4.0 ignores.

A step at each election would end answers early. Keeping the part in memory would miss restarts.

## Cost

About 30 more changes of one setting in a leader's first minutes. A leader that lasts under a second still counts nothing.

## Tests

`RememberedAnswersTest.leadersThatLastOnlySecondsAgeTheAnswersButNeverTooFast`.
