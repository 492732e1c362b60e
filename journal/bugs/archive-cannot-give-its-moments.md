# An archive, or its copy, cannot give moments that it should hold

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the archive
- **Cases:** operator/archive-called-whole-cannot-give-its-first-moments, operator/damaged-changes-cost-moments-after-next-base, operator/incremental-copy-of-archive-is-damaged, leads/archive-copy-breaks-when-files-expire, operator/verify-does-not-name-damaged-base

## How it showed

An archive that verified refused its first moments. Damage cost moments after the next base. A copy made as the manual says failed `--verify`.

## Cause

- The start stayed at the first pin though the base was taken from a later one, and gaps were counted only where entries were missing.
- A file ended where a base's copy ended, not at its index, so a replay walked the headers of the whole file before.
- After a crash the archiver cut a file's unnamed tail and wrote other bytes there. It deleted expired files at once.
- `Verification.replay` read a base only after the changes.
- `ArchiveFolder.createManifest` wrote through a `manifest.next` that could be a second name of a manifest that was moved away.

## Fix

- `Archive.gaps` is every stretch that no base leads to, in `--status`, `--verify` and the gauges. An archive with no base is not whole.
- Those gaps showed that a kill in a base's first range, or between its last and the manifest, lost the base too. The manifest now names the
  pin from the start, and a whole copy is read back and taken up though its pin is gone.
- A file starts exactly at each base. The pin is taken on the archiver's own thread, so that nothing is written past it first.
- `BlockWriter` never changes a byte of a numbered file. Starting a new file only after a torn tail falls short twice: a power cut can take
  bytes that a copy has, and files are named by their first index, so an empty one has no successor. So each run starts its own file, a file
  gets its name only with a whole first block, and a later run repeats that block.
- Expired files are deleted a base interval after the manifest drops them, across restarts too.
- A base whose replay fails is read by itself. `manifest.next` is unlinked before each use.

## Tests

`MomentsTest` and `ArchiveCopyTest`. `ArchiveFixture.assertExact` compares the gaps with the bases in every other test, each crash included.

## Cost

One more base interval of disk, and a file for each start. Changes wait while a pin is taken: a moment, or the timeout if no node gives one.
Failed copies of a base are tried again after 5 s, doubling to 5 minutes. The manifest has four more fields, which 0.2.0 ignores.

## What remains

- A first base that began again is [made from the log's first entries](../archive-keeps-what-any-node-has.md) if any node gives them. Otherwise no node has that namespace, and the gap is
  [an assumption](../../docs/concepts/guarantees.md#assumptions): a change does not carry the inline body that it replaced. Take two clusters that differ only in one inline body, whose put has left every log,
  and overwrite it in both after the first pin. Their later bases and changes differ only in hashes, so no archiver can give the earlier moments of both.
- Bases that 0.2.0 added still need the file before them, until they expire.
- A copy can hold a first block that 0.2.0 left torn, and that is then written otherwise. `--verify` of the copy names the file. [Crashes no longer cause that](first-block-is-not-repeated.md).
