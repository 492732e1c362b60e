# Copies from before the first election passed a roll call

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the core
- **Cases:** core4/early-images-of-majority-lose-writes, also with `--five`

## How it showed

Most voters' data folders were copied while they waited for the last founder, and put back across a reboot, beside current watermarks. The other voter was behind.
All became ready, with none of 20 acknowledged keys.

## Cause

A watermark said nothing of a log without a history, since a voter that is created again finds its earlier cluster's. Candidates had counted every such voter as lost, until
[that was narrowed](voter-forgets-its-history.md) to disks that never ran under the start id in the log. These copies had.

## Fix

- A folder's first start notes the watermarks that it finds. Until the folder has joined a history, any other watermark speaks of it, and a log that lacks that entry is lost.
  The voter judges this itself, so it also holds against `--trust-disk`, and when every voter is such a copy. A founder that never stored the first entry has no new watermark, and still counts.
- A copy from before the first start looks like a folder that was just restored. So a voter with a blank log sends its watermarks, and no roll call elects a log of their history that lacks them.

Having only the candidate judge, as first suggested, misses a cluster in which every voter is a copy.

## Tests

`QuorumModelTest` has the bound `early`, at both levels. With `EXCUSES_EVERY_BLANK_LOG` it finds the fork. `OldFoldersTest` puts such copies on most voters and on all, and reboots
voters that were really created again.

## Cost

A few bytes in the `voter` file, which 0.2.0 ignores. A folder that was created and started, left before any election, and taken up again after the voter ran on another, is now lost: create it again.

## What remains

Copies from before the first start, put back on every voter, are byte for byte a second `restore`, and are served as one.
