# At format level 1, another credential could take over a write session

- **Kind:** security
- **State:** narrowed
- **Found by:** a model-run reading of the manual's caveats
- **Cases:** none

## How it showed

After a change of leader, a second credential that used a session's number first became its owner. The rightful caller was told that its session had expired, and lost the outcomes of its writes in flight.

## Cause

Level 1 cannot log an owner, and sessions are numbered in order.

## Fix

At level 1 the id carries 20 bits of a hash of the owner's name (`SessionIds`). Every release treats an id as a plain number, so no format changes.

Expiring every session at each change of leader was suggested. It would turn every write in flight at a failover into an unknown one.

## Tests

`WriteSessionsTest.atTheFirstLevelANewLeaderGivesASessionToNoOtherCredential`.

## Cost

At level 1, with credentials, each write's log entry is about six bytes longer.

## What remains

A session that an older leader opened has no mark. One pair of names in a million shares a hash. `upgrade` ends both.

`WriteSessionsTest.aSessionThatAnOlderLeaderOpenedGoesToNoOtherCredential` is expected to fail.
