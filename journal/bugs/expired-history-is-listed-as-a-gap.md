# History that 0.2.0 let expire is listed as a gap

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the archive's fixes
- **Cases:** archive5/expired-history-of-old-archive-is-a-gap

## How it showed

0.2.0 trimmed an archive, and was then given a longer retention. `--verify` of the next build exited with 1. No release had this.

## Cause

0.2.0 does not record what expired, and `Archive.firstMoment` inferred it from the present retention.

## Fix

If 0.2.0 added the first base, and that lies in the first file, the archive lists its moments from that base.

## Tests

`MomentsTest.whatTheSecondReleaseTrimmedIsNoGapThoughItsRetentionThenGrew`.

## Cost

A first base that 0.2.0 had to begin again leaves the same manifest. Such an archive shows a later start in `--status`, and no gap.
