# A tenant's export fails beside writes to multipart objects

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/runbook/tenants-export-fails-beside-renames

## How it showed

Under ordinary writes, 16 of a tenant's 26 exports failed, and none of those for all buckets did. No wrong file was written.
If a multipart object had been replaced, the message said so. If one had been renamed or deleted, the command printed only `NO_SUCH_KEY` and exited with 3. The manual states no such limit. Release 0.4.0 does the same.

## Cause

A tenant's pin gives no rows of parts. So `Exporter.partsOf` reads each object's parts from the live cluster while it writes the file, after the pin has been closed.

## Fix

`PinnedParts` reads the parts through the copy's pin, into a temporary file. If the pin is lost, `LiveCopies` takes another and they are read again.

## Tests

`TenantExportTest` deletes, renames and replaces such objects while the file is written.

## Cost

A tenant's export reads its local copy twice, and holds its pin during the first pass.
