# One key's versions made a scan's page grow without limit

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/tenants-scan-of-its-versions-kills-a-node, writes/many-large-versions-stop-every-scan

## How it showed

A tenant put one key 120,000 times with the size 2^62, and asked for a page of 1,000 bytes. The node ran out of heap. With 70,000 puts the page was longer than a frame, so no mirror could build a view.

## Cause

`OldVersionScans` began a new sum, with its own copy of the key, whenever one would pass 2^63. A page ends only between keys.

## Fix

A sum carries into `large_units`, so a key has one sum for each storage class. A page then passes its size by at most one key's classes, which an administrator limits.

Ending a page within a key was passed over. Without a pin each page is exact at its own index, and a mirror decides by a change's key which page has it. Every position would have needed a rank, in old mirrors too.

A mirror of 0.6.0 would ignore the new field, and bill too little. So `OldPrograms` refuses it a page that has one.

## Tests

`VersionsTest.aScanHasOneSumForAKeysVersionsHoweverLargeTheyAre`, `HeavyInputTest.oldVersionsThatOutgrowALongAreBilledExactly` and `VersionInterfacesTest.aProgramOfReleaseSixGetsNoSumThatItWouldMiscount`.

## Cost

A mirror of 0.6.0 cannot build or verify a view once one key's old versions reach 2^63 bytes. A page still takes as long as reading all of a key's versions.
