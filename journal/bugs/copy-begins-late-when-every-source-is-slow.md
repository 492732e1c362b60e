# A copy began 30 s late when every source was slow

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fix for hung sources
- **Cases:** testing/cases/routing/copy-begins-late-when-every-source-is-slow

## How it showed

Every node took 25 s to make a checkpoint. A new listener began its copy after 55 s, and under 0.4.0 after 25 s. No release has this fault.

## Cause

A receiver [passed over three slow sources](listener-waits-behind-failed-nodes.md) after 10 s each, and then waited for a fourth, though the first had its checkpoint ready.
`SlowSourcesTest` had shown this, and its limit had been raised.

## Fix

**A receiver copies from whichever source is ready first.** `SlowStarters` keeps its place at the sources that it has passed over, and gives the others up at the first manifest. In the case, the copy begins after 25 s.

## Test

`SlowSourcesTest.aCopyEndsThoughEverySourceIsSlowToBegin` allows 15 s beyond one checkpoint. That passes without the fix for hung sources, fails with it alone, and passes with both.

## Cost

A receiver holds up to three more places, for up to 60 s each.

By reading, passing over still costs 30 s if every checkpoint shows no progress for over 70 s. Places are not kept for longer, because a hung source with no free place looks busy, and receivers wait for a busy source without a limit.
