# `import` trusts indexes from before the voters went back to old disks

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/export-of-a-lost-branch-revives-a-deleted-key, testing/cases/operator/import-resumes-past-rows-that-are-gone

## How it showed

A sole voter went back to an image of its machine. Both imports then exited with 0.

- The last export from before the loss brought back a key that a client had deleted since, with its location.
- An import that the loss had interrupted resumed from its note, and reported 400,000 objects. The cluster had 300,000.

After a restore in place of the image, both are right.

## Cause

Both branches have one history id, and neither file has a hash or an era. `OwnExports.isOwn` accepts the export once the new log has passed its index, and `LoggedDeletes` reads only what follows that index.
`ResumePoint` does not say where in the log its rows are.

## What remains

No fix has been tried. Both files could hold a cursor, which the cluster already checks. An export whose cursor is refused is then from elsewhere, and such a note starts again.
By reading, `LaterExports` also orders two branches' exports by index, and so calls the lost writes superseded.
