# A lost cluster could not confirm a power cut

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to clocks
- **Cases:** clocks/lost-cluster-cannot-confirm-a-power-cut

## How it showed

The only voter's machine was down for four minutes, with a right clock. The cluster was lost before anyone ran `reset-time`. After the restore and `adopt`, January was "closed early by a wrong clock" for good.

## Cause

[An outage that nobody measured](clocks-that-nobody-watched.md) now makes all later periods provisional. Only the old cluster could confirm them, and `adopt` marks whatever is provisional.

## Fix

`adopt --old-clocks-were-right` takes the word that `reset-time` would have taken, and lifts the open doubts. Ended doubts keep their marks. It is refused if the meter is ahead of the new cluster.

Lifting them by default would bill wrong clocks as exact. Refusing an `adopt` that has neither word would break the procedure of 0.4.0.

## Cost

One more option, and a plain `adopt` still marks the periods for good. The database does not know why a doubt is open, so it cannot refuse the option after a step back that was waited out.
The lost cluster's archive stays in doubt: `--time` names the `--index` to use, and `verify --archive` does not check those periods.

## Tests

`WrongClocksTest.anOutageOfALostClusterIsConfirmedAtItsAdoption`, the two tests after it, and the case.
