# A client kept refusing after the leftover listener among its seeds had stopped

Fixed in 0.7.0. Found by running the independent model-written cases of earlier releases again.

**How it showed.** A client had two bare seeds: a voter, and a listener of an earlier history. It refused every write, rightly. It went on refusing after that listener was stopped, though a new client was served.

**Cause.** The comparison of seeds needs most of them to be of the history that has a leader, and one of two never is. We had first taken this for the rule at work, and given the case a third seed. That change is taken back.

**Fix.** Half of the seeds are enough, once all the others refuse connections and their history has shown no leader.

We did not go further. A client that has seen two leaders, or most of its seeds in another history, keeps refusing when those nodes stop, since they may be the right ones. Its message says to correct the seeds and connect again.

**Tests.** `SeedComparisonTest.halfOfTheSeedsAreAReasonOnlyUntilTheyStop` and `butMostSeedsStayAReasonWhenTheyStop`.
