# A bad sector in an old segment stops a rescue

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of disks
- **Cases:** disks/bad-sector-in-an-unneeded-segment-stops-the-rescue

## How it showed

`backup --data-dir` printed only `Input/output error`, although the store held every entry of that segment.

## Cause

`StoppedLog` read each segment whole, and handled wrong checksums but not failed reads.

## Fix

After a failed read, `PatientRead` reads the file page by page, in up to three more tries. A page that stays unreadable counts as damage. It is named in a warning if it may hide entries that the store lacks.

Such a page is filled with ones, since zeros could pass for a torn write. Skipping the segment at the first error was rejected: one passing fault would leave writes out of the backup.

## Cost

Up to six seconds for each such segment.

## Tests

`PatientReadTest`.
