# A leader that sends heartbeats and no entries keeps the lead

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the replicated core
- **Cases:** consensus/leader-that-cannot-dial-stops-cluster, consensus/leader-that-loses-large-packets-keeps-the-lead, consensus/leader-with-wrong-clock-never-hands-over

## How it showed

One voter of five stopped every write until it was killed. Its name service had failed, its clock was before the certificates' start, or it lost
packets over 1,400 bytes.

## Cause

Heartbeats and acks use the control lane, which was open and carries only small messages. Entries need the stream lane. The leader counted any ack toward
its quorum, and followers stood by any heartbeat. A handover could not help, since the successor must first get the whole log.

## Fix

`StallTimer` measures how long owed work has gone without progress. `LinkProgress` keeps two for each follower: one for entries reaching it, and one for
its storing them. A leader steps down when for 2 s no entry has come any nearer to a quorum, and lets the others campaign first.

Three simpler rules were rejected, since each unseats every leader in turn:

- Waiting for the durable index blames the leader for the followers' disks. Only delivery counts against it.
- Waiting for the matched index fails on a large entry and a slow link. So an ack says how much has come of an unfinished message (`Arrivals`).
  Only a new high counts, or keepalives and reconnections would pass for progress.
- A fixed patience fails if every leader is slow to connect. It doubles with each term since the last commit, up to 32 s.

## Tests

`StalledVotersTest`: `aVoterThatCannotSendEntriesDoesNotKeepTheLead`, `aLeaderThatLosesLargePacketsIsReplaced`, and against needless elections
`aLargeEntryOnSlowLinksUnseatsNobody`, `whenNoVoterCanSendEntriesEachLeaderGetsTwiceAsLong` and `aLeaderStaysWhileMostDisksHangAndSaysWhichDo`.
`PeerNetworkTest` covers the count of bytes. Random runs of the simulator lose or slow a node's stream lane.

## Cost

Writes stop for about 2.5 s each time that such a voter leads. If no other voter can be elected, reads also stop for about 1.5 s at each attempt.
`Ack` has a new field, which older releases ignore.

## What remains

A follower of 0.2.0 or older reports no bytes, and counts as being fed, so the rule needs a quorum of upgraded voters. A link that crawls is progress, and has [its own fix](crawling-leader-keeps-the-lead.md).
