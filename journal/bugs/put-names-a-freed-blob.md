# A put could name a blob that was already free

- **Kind:** lost data
- **State:** narrowed
- **Found by:** model-run testing of copies

## How it showed

A program copied an object by a stat and a put, in a race with a delete. In 109 of 148 such copies the put succeeded after the blob was freed, so the new record had no data.

## Cause

A blob's count is deleted with its last holder, so the leader took a freed location for a new one.

## Fix

With each announcement the leader logs a `RecentFact`, and refuses a put that would give that location a first holder again.
The row lies among the remembered answers. So only voters store it, it outlasts elections, and it expires after 15 to 30 minutes, on nodes of 0.4.0 too.

Keeping a count of zero for ever would close the bug, but every replica and backup would grow with each blob ever deleted. A set in the leader's memory would be lost at an election, when puts are delayed most.

Parts, and puts that had an import's form, passed at first, since an import must be able to bring freed blobs back. A request now says in `write_source` whether it is an import's, and all others are checked.

## Cost

A put or part with a counted location reads two more rows, in the round that reads its count. Each freed blob logs a row of 26 bytes. Neither was measured.

The import of 0.4.0 sends a row without a time as an ordinary put. If that names a freed location, the import reports its whole batch as bad and exits with 2, even with `--blobs-kept --overwrite --revive`. The new import stores it.

## The second fix

A put after the row had expired was still accepted, and so was one in the form of 0.4.0's import. From format level 4 a first holder needs [a birth token](../birth-tokens.md), and only a request that says so is an import's.

Two blobs with one location are one blob to the leader. That delays a free, and loses nothing.

## Below level 4

Programs of 0.5.0 send no token, and must be served until the raise. Two changes narrow that:

- A token that is sent is now judged at level 3 too. Only the empty one of a node of 0.5.0 passes.
- Below level 4 the leader keeps a freed blob's count, as zero, and refuses that location for good, in every bucket. Earlier releases read such a row as no holder, so it needs no new format.

That costs a row on every replica for each blob that is freed between the upgrade of the leader and the raise. Nothing removes those rows. A blob that a tenant or an import brought, or a tenant dropped, gets none, since a tenant could otherwise fill the disks past its quota.

What remains is a put without a token, at level 3, of one of those blobs or of one that an earlier release freed over 15 minutes before. For the second no fix is possible: the cluster has no trace of the location, and the request is the one that 0.5.0 sends for a new blob.
`BlobGuardTest.belowLevelFourALocationThatAnEarlierReleaseFreedIsRefusedToo` is expected to fail.

## Tests

`BlobGuardTest.aFreedLocationIsRefusedForEverThoughItsRowExpires`, `belowLevelFourAFreedLocationIsRefusedForEverToo`, `belowLevelFourATokenThatIsSentMustStillBeLive`, `onlyAnImportMayNameAFreedLocationWhateverFormItsWriteHas`, and the model in `BlobLivesTest`.
