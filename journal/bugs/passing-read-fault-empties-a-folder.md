# A passing read fault sets a whole folder aside

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to bad sectors
- **Cases:** rescue/passing-read-fault-empties-a-folder

## How it showed

A sole voter started while none of its files could be read, though new ones could be written. It moved its identity, vote, log and store to `damaged/`, and stayed down after the disk came back. No release had this.

## Cause

`BadSectors` takes more than three unreadable files for a region that may return. When [its search came to cover small files](bad-sector-keeps-node-down.md), it stopped counting at an unreadable `identity`, and left out the store behind an unreadable `state/live`.

## Fix

Every part is read before any is set aside. Without `identity` or `state/live`, that includes every store.

## Cost

A node with a bad sector in one of those two files reads its whole folder before it reopens.

## Tests

`BadSectorsTest.aSmallFileAmongManyUnreadableOnesIsNoDamage`.
