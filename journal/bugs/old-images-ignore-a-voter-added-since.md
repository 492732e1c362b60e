# Old images ignore a running voter that was added since

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to elections
- **Cases:** none; the schedule is a test

## How it showed

Three voters were imaged, two more were added, and a key was put. After a power cut the three started on their images, beside voter-4 on its real disk. Voter-5 stayed down.
The three elected a leader and answered `NoSuchKey`, while voter-4 was asking each of them for its vote.

## Cause

A voter gave [its proof](voters-ignore-evidence-of-later-writes.md) only in an answer, and a candidate asks only the members of its own log.

## Fix

A request for a pre-vote carries the last entry that its sender knows to be committed. A voter without a leader takes that proof from a sender that its log does not name.
A proof now says whether its witness is a voter, since the advice called every non-member a listener.

## Tests

`CommitEvidenceTest.oldImagesAreRefusedForAVoterThatWasAddedSince`.

## Cost

Two optional fields, which 0.4.0 ignores.

## What remains

The added voter must run this release, and be heard within the wait. So the assumption about images of a smaller cluster stays.
