# `upgrade` can leave a stored storage class unknown

- **Kind:** other
- **State:** narrowed
- **Found by:** independent model-run testing of upgrades
- **Cases:** security/upgrade-refuses-stored-storage-classes

## How it showed

After `upgrade`, a put of a class that stored objects have was refused.

## Cause

`KnownClasses.with` counted surveyed classes against its limit, and dropped the rest in silence. No room was then left for an admin to add one.

## Fix

The survey may add 4,000, and an admin can always add 1,000 more.

Exempting stored classes from any limit was suggested. But 0.1.0 let every object have a class of its own, and the classes share 4 MiB of settings with the revocations, which they must not crowd out.

## Tests

`StorageClassesTest.thousandsOfStoredClassesDoNotShutOutOneThatIsInUse`.

## Cost

None with fewer than 1,000 classes.

## What remains

Past 4,000 stored classes, a put of one of the rest is refused until an admin adds it. The refusal says so. A class that is mistyped during the survey becomes known, since it cannot yet be told from a stored one.

`StorageClassesTest.aStoredClassNeedsNoAdminHoweverManyThereAre` and `aClassThatIsMistypedDuringTheSurveyDoesNotBecomeKnown` are expected to fail.
