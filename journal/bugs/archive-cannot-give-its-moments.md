# An archive, or its copy, cannot give moments that it should hold

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the archive
- **Cases:** operator/archive-called-whole-cannot-give-its-first-moments, operator/damaged-changes-cost-moments-after-next-base, operator/incremental-copy-of-archive-is-damaged, leads/archive-copy-breaks-when-files-expire, operator/verify-does-not-name-damaged-base

## How it showed

An archive that verified refused its first moments. Damage cost moments after the next base. A copy made as the manual says failed `--verify`.

## Cause

The start stays at the first pin though the base is taken from a later one. A file ends where a base's copy ended, not at its index. After a crash the archiver rewrites a file's tail, and it deletes expired files at once. `Verification.replay` reads a base only after the changes.

## Fix

None has been tried. Report a stretch without a base as a gap, never rewrite a byte, and delete files an interval later.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
