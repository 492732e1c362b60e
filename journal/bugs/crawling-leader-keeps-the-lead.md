# A leader whose links crawl keeps the lead

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a model-written reading of the known faults of 0.4.0
- **Cases:** none

## How it showed

In the simulator, the leader's entries left at 0.5 to 32 KB/s, beside a batch of 100 KB each second. In six seeds of eight it still led after 13 s.

## Cause

`SlowLeaderRule` did give way. But a handover was abandoned once the successor had stored no entry for 1 s, and one entry took longer. The leader then took more writes for 5 s, and tried again.

## Fix

`Handover` goes on while entries to the successor, and to every quorum, are moving but over 0.3 s old. If that is still so after 10 s, the leader steps down, provided that the working followers are a quorum without it, and that it [has committed in its term](only-possible-leader-keeps-stepping-down.md).

`SlowLeaderRule` alone still judges who is fit, so an entry that would crawl from any leader moves the lead once, and then commits. Stepping down at once was not chosen: where all links are slow, it would drop a write that was about to commit.

## Tests

`StalledVotersTest`: `aLeaderWhoseLinksCrawlDoesNotKeepTheLead`, and against endless elections `anEntryThatCrawlsFromAnyLeaderCommitsAtTheSecondTry`.

## Cost

Writes stand still for up to about 11 s. Where all links are slow, an entry that needs over 10 s gets an unknown outcome once.
