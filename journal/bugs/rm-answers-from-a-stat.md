# `rm` answered from a stat

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the command line and recorded histories
- **Cases:** `client/rm-in-migration-lets-import-revive-the-key`, `leads/rm-succeeds-before-an-earlier-put-takes-effect`

## How it showed

During a migration, `rm` of a key that had no record yet left no tombstone, and the import brought the object back. After a put had got 504, `rm` said "Nothing to do", and the put then committed.

## Cause

The command made a stat for the sake of its message, and sent no delete if the key was missing.

## Fix

It always sends the delete, and takes its message from the record that the delete displaced. Keeping the stat for the message alone was rejected, since the message would then be wrong in the second story.

## Cost

`rm` of a missing key now needs a leader and the right to write. Like any delete, it makes a later import into that bucket need a migration.

## Tests

`WritingTest.rmOfAMissingKeyIsStillAWrite`.
