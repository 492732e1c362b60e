# The archiver records a gap though a node has the entries

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the archive, and of cut links to the tools
- **Cases:** operator/archiver-records-gap-while-listener-restarts, operator/archiver-records-gap-though-ready-listener-has-entries, tools/archiver-on-slow-link-records-gap

## How it showed

An archiver that was behind every log but one recorded a gap for good: while that listener restarted, when it was a relay that clients are not
sent to, and on a link of 250 KB/s while a voter was sending the entries. So it did if the node was silent for 15 s.

## Cause

`ClusterSource.askEveryNode` asked only the nodes that serve clients, and took its own limit of 3 s for a node's silence. Nothing looked at a
gap again.

## Fix

The archiver's own search is gone: [the client asks every node](history-given-up-before-every-node-is-asked.md). After a read that failed or
was slow, the next has the whole `--timeout`, now 20 s by default, so that the client waits its 15 s. The first still has 3 s, so that what was
read is written soon when the cluster goes down. On the slow link that stopped the gap, but no page arrived until
[the client stopped hanging up](client-hangs-up-on-arriving-reply.md).

`GapFiller` asks for each gap's first entry on another thread, after 5 s and doubling to a minute, also after a restart. It writes what it gets
into files of their own, page by page.

## Tests

`GapFillerTest`, `ArchiverTest.aLinkThatTakesLongForEachPageCostsOneRead`, and `ArchiverCrashTest`, which crashes at each step of a filling.
The fault rig accepted every gap. Its `GapWatcher` now asks each node that stayed in service for the gap's first entry.

## Cost

While an archive has a gap, every node gets one small request a minute for it.

## What remains

The archiver now [keeps any part of a gap](../archive-keeps-what-any-node-has.md). Its moments return only once the parts join the gap's start, since no base leads there before. Replaying backward from the next base [cannot work in general](archive-cannot-give-its-moments.md#what-remains).
Take two clusters that differ only in an inline body, which is put in the part that no node has and overwritten in the gap's last entry. What the archiver can read differs only in hashes, so it cannot give the moments between for both.
