# Folders that voters had left, or that were refused once, passed a roll call

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of the known bugs
- **Cases:** known/wrong-folder-runbook-loses-writes, known/old-disks-accepted-on-second-try

## How it showed

A wrong `dataDir` was rolled out one voter at a time, and corrected on all together, as the runbook said. The cluster was ready, without any write since the mistake.

Old copies on all voters were refused. Put back a second time, they were accepted.

## Cause

The start mark spoke only of the latest start. Any other start replaced it, and with it the only evidence against a folder. Such a folder then looked like one after a power cut.

## Fix

- The mark keeps how far the log of the last *verified* start got, until another is verified.
- A voter keeps a `Watermark`, a committed entry on its disk, in the mark and beside `node.json`. It is saved before a start counts as verified, and every 5 s after.
  A log that lacks it is lost. A start that is never verified saves none, so a majority that starts on empty folders together still resumes on the real ones.

The watermark alone, as first suggested, misses the second case: the copies hold the naming entry, and a follower may not know that its last entry is committed. The mark
alone misses the first after a reboot. A watermark says nothing of another history, or a mistaken `--create` would condemn the real folders.

An independent model-run test found three outages in the first version (protocol2/stale-watermark-condemns-sound-cluster, protocol2/unreadable-watermark-keeps-voter-down, also with `--hang`). A watermark is now dropped
when the mark shows that an earlier release has run verified since. One that cannot be read is passed over, and verification waits at most 5 s for its save.

## Tests

`QuorumModelTest` has the event `RETURN`. With `KEEPS_NO_WATERMARK` it finds the fork, and with the rule none in 473,651 states. `OldFoldersTest` and `ReplicaStorageTest` have both cases.
The simulator rolls a wrong folder out to each voter in turn, tries the former ones twice, and goes back.

## Cost

One more small sync before a voter is verified, and one every 5 s in the folder of `node.json`, on a thread of its own. Voters that are all given old volume snapshots on purpose now refuse:
make a backup from one with `backup --data-dir`, and restore it.

## What remains

Where the folder of `node.json` is read-only, a machine restart loses the watermark. Nothing on that machine then differs from a power cut.

If all voters are put back on old copies to run 0.2.0 again, and are later upgraded together *across a reboot*, their old watermarks condemn them. They look like old copies, which they once were. Delete the watermarks when going back.
`OldReleaseBugsTest.aVoterThatWentBackToTheSecondReleaseCanBeUpgradedAcrossAReboot` is expected to fail, and passes without the last reboot.
