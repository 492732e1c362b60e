# One credential took every connection, or every pin

- **Kind:** security
- **State:** narrowed
- **Found by:** independent model-run testing of the known bugs
- **Cases:** known/idle-connections-shut-out-all-clients, known/one-reader-takes-every-pin

## How it showed

A tenant with one idle connection from each of many addresses shut out the admin. One tenant denied pins to all others, and one reader stopped backups.

## Cause

Connections were shared between pairs of credential and address, so many addresses made many equal callers. Pins had no owner.

## Fix

`ConnectionTable` shares by credential first, and by address within one. An address's only connection is spared for its first three seconds.
The first try lacked that, and seed 441 closed a modest caller that shared its credential with a crowd. A credential gets no more pins than it leaves free.

## Tests

`BudgetTest.oneCredentialOnManyAddressesMakesWayForAnother` and `LimitedReadsTest.eachCredentialLeavesAsManyPinsAsItTakes`.

## Cost

A new client's connection is ticked for three seconds, and a newcomer may be refused for that long. One credential holds at most 128 pins on a node, and a tenant 64.

## What remains

Nine credentials that each take all that they may still fill a node's pins, and as many credentials as it has connections fill those. Processor time is still shared by connection.
