# A gap deleted a base that was whole

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operator7/finished-base-is-deleted-at-a-gap

## How it showed

The first base ended while the archiver searched for a missing entry. The base after the gap took its file. A node then filled the gap, but no base led there,
so the moments from the archive's start to the next base were refused for good.

## Cause

The copy released its pin before the manifest named the base, and a gap began the next copy without looking at the last. After a restart, the gap also came before
the look for a base that the earlier run had finished.

## Fix

A pin is released once its base is in the manifest. Before it records a gap, the archiver adds a base that is whole, and waits for one that is being read back.
A pin that a gap displaces, or whose moments expire, is released too, where it used to stay on its node for ten minutes.

## Tests

`MomentsTest.aGapDoesNotCostABaseThatIsWholeThoughItsPinIsLost`, `aPinIsReleasedOnlyOnceItsBaseIsInTheManifest` and `anEarlierPinWhoseMomentsHaveExpiredIsReleased`.
The model's release of a pin did nothing, which hid this. It now ends the pin, and `ArchiverCrashTest` resumes with the pins that were open at each crash.

## Cost

A gap that meets such a base is longer by the rest of its reading, and one more search. A pin whose base a later run adds stays until its lease runs out.
