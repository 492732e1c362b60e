# A listing of versions started a key again after its null version

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories, and of the example store
- **Cases:** history/s3-listing-repeats-versions-after-a-null-version, objects/version-listing-restarts-a-key-after-its-null-version

## How it showed

A page ended at a key's null version, and a cleaner deleted that before it asked for the next. The next page began with the key's newest version.
The cleaner, which keeps each key's newest two, counted them again and deleted them. A put in a suspended bucket had the same effect.

## Cause

S3's marker was the id `null`, which has no rank. `VersionsRead` looked the null version up again, and so took the rank of its replacement, or the highest if it was gone. JSON's `afterVersionId` did the same.

## Fix

`NextVersionIdMarker` is now the null version's rank. No version of the key has that number as its id. The form `null.RANK` was passed over, since a listener of 0.6.0 would refuse it during an upgrade, and already reads a number rightly.

A caller can still send the bare id. The node answers only if every place that it can mean gives the same page: the key has no version, or none below its null one. A pin also settles it. Otherwise the node refuses, and names the token to use.
Serving the id whenever the null version exists would have kept the wrong answer after a put in a suspended bucket.

## Tests

`VersionsTest.aPlaceAtANullVersionOutlastsItButItsBareIdDoesNot` and `S3VersionsTest.aListingGoesOnAfterANullVersionThatIsDeletedBetweenPages`. `VersionsModelTest` goes on by ranks.

## Cost

A program that builds its marker from the last entry's id is refused at some null versions, also when nothing has changed.
