# A seed's dead addresses delayed a listener

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to seeds
- **Cases:** dead-addresses-of-a-seed-delay-a-listener

## How it showed

A name had one live address and 60 that refused. Listeners took up to 25 s to become ready, where those of 0.4.0 took no time.

## Cause

The fix that makes each address a seed asked one address in each round, and never again the name, whose dial passes over dead addresses at once.

## Fix

The name gets every second turn. The same case then took 0.3 s. The cost is that a round of all addresses takes twice as many turns.

## Test

`SeedAddressesTest.deadAddressesDelayTheNameByAtMostOneTurn`.
