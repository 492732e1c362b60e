# One credential took every connection, or every pin

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of the known bugs
- **Cases:** known/idle-connections-shut-out-all-clients, known/one-reader-takes-every-pin

## How it showed

A tenant with one idle connection from each of many addresses shut out the admin. One tenant denied pins to all others, and one reader stopped backups.

## Cause

Connections were shared between pairs of credential and address, so many addresses made many equal callers. Pins had no owner.

## Fix

`ConnectionTable` shares by credential first, and by address within one. An address's only connection is spared for its first three seconds.
The first try lacked that, and seed 441 closed a modest caller that shared its credential with a crowd. A credential gets no more pins than it leaves free.

Many credentials together could still fill either. So once clients have all their places, eight connections of admins get in as nodes do.
A credential's first pin takes the place of the idlest pin of whoever has most. A backup's may also displace a tenant's only one.

## Tests

`BudgetTest.oneCredentialOnManyAddressesMakesWayForAnother`, `BudgetTest.aFewAdminsGetIn*`, `LimitedReadsTest.eachCredentialLeavesAsManyPinsAsItTakes` and `LimitedReadsTest.aBackup*`.

## Cost

A new client's connection is ticked for three seconds, and a newcomer may be refused for that long. One credential holds at most 128 pins on a node, and a tenant 64.
On a full node, a credential with several pins can lose one. A node still serves at most 256 credentials' pins at once, and a backup that shares its credential
shares that credential's limit. [Processor time](processor-shared-by-connection.md) has its own entry.
