# A rescue takes a bad sector for a torn write, and does not warn

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to rescues
- **Cases:** rescue/bad-sector-beside-zeros-passes-for-a-tear

## How it showed

A killed voter's last entry had eight acknowledged objects with bodies of zeros, and an unreadable sector. `backup --data-dir` left them out, and reported no problem. No release had this.

## Cause

Since [rescues pass over damage](disk-results-taken-for-proof.md), `StoppedLog` named an unreadable page only if the scan found damage too. The scan takes a bad record with a sector of zeros for a tear.
One such body among random ones did not show this, since the entry was compressed. An entry that shrinks over 16 times stays plain.

A first sector of zeros also passed for a tear, if no later record vouched for it. Only a unit test showed that.

## Fix

An unreadable page after the last whole record is damage. So is a lost first record in a segment that has lost its header, which is synced before any record.

## Cost

A bad sector in the newest segment's unused space gives a warning too.

## Tests

`StoppedLogTest`: `aBadSectorInALastEntryOfZerosIsReported` and `aLostFirstSectorIsNoTearThoughNoRecordVouchesForIt`.
