# A remembered 504 stalls the writes of a node of 0.4.0

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to retries
- **Cases:** testing/cases/resends/remembered-504-stalls-an-old-nodes-writes

## How it showed

Just after a bulk load, a leader of 0.5.0 gave 504 to an SDK's retry that it did not know. A voter of 0.4.0 then took over, and the SDK tried again through another node of 0.4.0.
Each attempt took 5 s, and 47 of 200 unrelated puts through that node failed.

## Cause

`LeaderAnswers.rememberUnknown` stores the code `OUTCOME_UNKNOWN`. A leader of 0.4.0 repeats it, and a node of 0.4.0 answers that code by backing off from the leader and sending the write again.
`Decider.AMBIGUOUS_RETRY` has the code `INTERNAL` for this very reason.

## Fix

`rememberUnknown` stores `INTERNAL`.

## Test and cost

`LostAnswersTest.anUnknownOutcomeIsStoredWithACodeThatOldNodesDoNotRetry`. It costs nothing.
