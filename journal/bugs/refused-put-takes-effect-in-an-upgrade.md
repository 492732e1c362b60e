# An S3 put that was refused takes effect during an upgrade

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of recorded histories
- **Cases:** testing/cases/records/refused-put-takes-effect-in-an-upgrade

## How it showed

Two overlapping attempts at one conditional put got 412 at different indexes, so the first refusal had not been remembered. With a leader of 0.4.0 and an upgraded node, a caller was told 412 for a lock, and its delayed first attempt then took the lock. Neither release does that alone.

## Cause

For a leader of 0.4.0, `NewFields.forFourthRelease` marks every SDK's id as tentative, so as to learn whether an answer is a repeat. That leader remembers no failed condition under a tentative id.
