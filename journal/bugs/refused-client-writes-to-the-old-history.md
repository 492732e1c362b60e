# A refused client wrote to the old history while the new leader restarted

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the comparison of seeds
- **Cases:** testing/cases/routing/refused-client-writes-to-the-old-history

## How it showed

A client had [two live histories among its seeds](old-cluster-among-the-seeds.md), and its puts were refused. When the new voter was killed, the old one acknowledged them, and went on doing so after the new one was back.

## Cause

`SeedComparison` counted the live leaders afresh for each call. A leader that failed to answer once no longer counted.

## Fix

A client that has refused a call for two histories keeps refusing, as it does for two clusters.

## Test

`SeedComparisonTest.twoHistoriesStayRefusedWhileEitherLeaderIsDown`.

## Cost

Once the old voters are stopped, such a client must be created again, as its error already said. A client that starts while one leader is down still sees only the other.
