# Near its disk reserve, a node ended pins and copies that keep little

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of short disks and small heaps
- **Cases:** room/hot-keys-end-every-backup, room/slow-copy-from-tight-voters-never-ends

## How it showed

With 12 MiB beyond the reserve, overwrites of 200 tiny keys ended backups and exports. With voters just short, a copy that needed 80 s was taken back after each minute. No release had either.

## Cause

Each overwrite was priced as one more mean row, though a pin keeps one version of a key, and none of a later key. Each try at a copy got the same minute.

## Fix

A pin is charged only for rows whose versions it can see, and for no more than each can have held (`KeptRows`). Applying had dropped old records to spare the heap, and now keeps their first 128 bytes.

A copy that moves is left alone until the last step before the node is short. Each time that a source takes one back, that listener gets twice as long there.
Sparing every copy that moves was rejected: one crawling listener would keep a voter short for as long as it liked.

## Tests

`PinAndScanTest.aPinIsNotChargedForRowsThatWereWrittenAfterIt` and the two after it, `CatchUpTest.aCopyOfMinutesEndsUnlessItsSourcesDiskIsFilling`, `DiskReserveTest.aCopyThatMovesIsLeftAloneUntilTheLastStep`.

## Cost

A slow listener can keep its source short for the length of one copy. With under 512 MiB free, a source still allows only a minute, since it would otherwise fail itself.
Applying an overwrite allocates up to 128 bytes more.
