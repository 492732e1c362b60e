# An overloaded leader starved its own store, and the lead kept moving

Fixed in 0.7.0. Found by independent model-run testing of the limits.

**How it showed.** Three equal voters with one core each had 20,000 overwrites in flight. The leader handed over two to four times in 150 s, and each time writes stopped for seconds.

**Cause.** The store's threads have a low priority, so they got almost nothing of a full core. Only bulk writes slowed down for the store's backlog. After 15 to 90 s the apply step stalled, and the leader looked slower than its idle followers.

**Fix.** While the store is far behind, `StorePace` gives ordinary writes [a share of the leader's peak](../write-admission.md#the-store), down to 40%.

**Result.** On a shared machine there was no handover in 155 s, and the slowest put took 1.4 s where it had taken 4.2.

**Cost.** A leader at its peak slows down sooner when its store falls behind. A load under 10,000 keys a second, or under 40% of the peak, is not slowed.

**Test.** `WriteAdmissionTest.aStoreThatIsFarBehindGetsTheTimeOfAFloodButNotOfAModestLoad`.
