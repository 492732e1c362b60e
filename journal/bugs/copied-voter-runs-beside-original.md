# A sole voter and a copy of its folder both served

- **Kind:** lost data
- **State:** narrowed
- **Found by:** the project's own notes, and shown wider by independent model-run testing of the known bugs
- **Cases:** known/copied-voter-runs-beside-original, also with `--moved`

## How it showed

A sole voter's folder was copied to another machine and started, while the original was paused, or was started again later. Each acknowledged writes that the other lacked.

## Cause

The copy calls its old address, and takes silence for death. The original has its start mark, and cannot know the new address.

## Fix

To the copy, a dead original and a paused one are the same silence, so only an operator can tell. `CopyGuard` refuses to start a folder that no mark speaks of, if its own address and those of a
majority of the voters differ from the log's. It says what to check, and `--moved` vouches for that. The runbook now deletes the old folder before the new one starts.

A `move` command that retires the old folder was not built. It cannot serve a disk taken from a dead machine, so the flag is needed anyway.

## Tests

`CopyGuardTest`, and `OldFolderTest.aSoleVotersCopyStartsElsewhereOnlyOnceTheMoveIsVouchedFor`. The model and the simulator have no addresses that could tell.

## Cost

One flag when a sole voter, or a majority together, changes both address and machine or boot. A reboot at the same address needs none.

## What remains

A copy that advertises the original's address, such as a name that was repointed, is the original after a reboot in everything that it can see. So is any copy at level 1, where 0.1.0 may have logged
another address than the voter's own. And the flag can be passed wrongly.

The guard also counts moves only in its own `node.json`. Copies of a majority whose `voters` were not corrected each see a minority, and start without the flag
(`rules/copied-majority-starts-without-moved` in `testing/cases`). Asking for it at every move of an unmarked folder has not been tried.
