# Programs could mark any bucket complete with no proof

Fixed in 0.7.0, from format level 4. Found by independent model-run testing in front of a store with its own index, where listeners then hid live objects and listed expired ones.

**Cause.** Only the command ran [the proof](../proving-the-mark.md). `complete: true` in Java or JSON was believed.

**Fix.** The invariant: from level 4, every new mark is proved, or is made with its bucket. The leader decides that in `Completeness`, so it holds on every interface. A mark that exists keeps serving, and `status` lists it until it is proved.

We had decided against this, since a caller could send `proved` too. That holds for the Java client, which the command itself uses, and JSON has no such field. But it takes a false statement, where before the natural call was enough.
The leader cannot check the proof itself without the store's keys and a way to it.

**Cost.** A program that marked existing buckets must run the command. Our rigs' stand-ins for a store cannot pass it, so they use `testing/cases/proxy/mark-for-stand-in`.

**Tests.** `CompleteMarkTest.noBucketIsCompleteWithAPolicyOrAnAclOrNewlyMarkedWithoutAProof`, a seeded model across the raise, and `StoreProofTest.aProgramCannotMarkABucketThatExists`.

## Two ways around it

Independent model-run testing of the upgrade found both.

- **A mark that came with its bucket counted as proved at any level.** A store of 0.5.0 may keep its own index, and could set it so. `upgrade --store` then passed it untried. Such a mark is now unproved below level 4, and from level 4 a program of 0.5.0 cannot set one. `upgrade --store` tries every mark, since 0.6.0 stored some as proved.
- **At level 4, `upgrade --store` ignored its option,** and exited with 0. It now proves the marks there too.

A repeated `upgrade --store` therefore begins again, which takes about five minutes for 40,000 marks. `MarksAtUpgradeTest`, `CompleteMarkTest` and `OldMarksTest` cover both.
