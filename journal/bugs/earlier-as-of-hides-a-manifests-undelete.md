# An early `--as-of` hides a manifest's renames and undeletes

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the inputs of imports
- **Cases:** none; see the test

## How it showed

A log with a delete, and a later manifest that lists the undeleted object, were imported with the earliest start as `--as-of`. The key had no record, and the exit code was 0. Without the option it was reported.
Two manifests with a rename between them kept the replaced object in the same way.

## Cause

[An earlier fix](import-guesses-facts-about-files.md) gave a manifest the earlier of its two times. That is the safe one for proving that a file is from after an event, and the unsafe one for proving that it is from before.

## Fix

`Begun` keeps both. The earlier decides whether a file is from after a migration began. The later orders files, and puts older rows in doubt. An undated row of a file with two times counts as one of a file with none.

## Tests

`ReadingTest.anEarlierGivenTimeDoesNotHideAManifestsRename`.

## Cost

The older rows of a lagging inventory are reported, as they are without `--as-of`.
