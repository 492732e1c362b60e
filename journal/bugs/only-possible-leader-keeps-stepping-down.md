# The only possible leader keeps stepping down over slow links

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the fixes for sick machines
- **Cases:** testing/cases/elections/crawling-links

## How it showed

1. Start three voters, each behind a TCP proxy, and wait 8 s.
2. Limit each connection between two different voters to 50 KB/s, and cut the two followers off from each other. Small puts still work.
3. Send the leader one batch of 1,000 puts, each with 1,000 random bytes as its location. It needs about 20 s on the wire. Keep sending small puts.

No put succeeded in two runs, of 45 s and 70 s. The leader stepped down about every 22 s, and was elected again each time. No put got a wrong outcome.

On 0.4.0, puts resume after 22 s, in the same term. They resume after 12 s if the followers reach each other, and after 5 s if the batch has 200 puts.

## Cause

It came with [the fix for a crawling leader](crawling-leader-keeps-the-lead.md). `Handover.isOverdue` assumes that followers which the leader reaches can elect one of themselves. These cannot, and the old leader has the longest log, so it wins and sends the entry from its start.

`LatencyMonitor` asks for a spell of good service only from another voter's successor. So the same leader gives way again at once, and steps down before the entry has arrived.

## Fix

None yet. One attempt failed: stepping down only if `hasCommittedInTerm()`. `StalledVotersTest` passed, but no put succeeded in 65 s, because in its second term the leader stepped down through `isFeedingNoQuorum`.
A guess is that the earlier term's copy of the entry, which is still on the connection, raises `LinkProgress.arrivingBytes`, so that the new copy shows no progress.

A fix to try: step down only if the followers report that they hear a quorum without the leader.

## Tests

The case is expected to fail. `StalledVotersTest.anEntryThatCrawlsFromAnyLeaderCommitsAtTheSecondTry` passes.

## A second attempt

With the step-down for `isOverdue` in `Leader.poll` disabled, the handover finished and puts resumed after 21 s, in one run. That probably fails `aLeaderWhoseLinksCrawlDoesNotKeepTheLead`.
