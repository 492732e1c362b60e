# A leader whose links crawl is elected again, and stops writes for minutes

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the fix for the only possible leader
- **Cases:** testing/cases/elections/crawling-links

## How it showed

Run the case with `RATE=12000 WATCH=130` and `--own --blip`.

1. Each of the leader's links carries 12 KB/s, and it gets a batch that needs about 85 s to leave. It steps down after 11 s.
2. The two followers cannot reach each other for about 5 s around that moment, so the same voter is elected again.
3. From 13 s on, the followers are a sound majority.

| Build | Puts resumed after |
|---|---|
| This release | 185 s; not within the 130 s of another run |
| The same, without `--blip` | 12 s |
| The same, at 50 KB/s | 43 s |
| Without [the fix for the only possible leader](only-possible-leader-keeps-stepping-down.md) | 113 s |
| 0.4.0, which begins by keeping the lead | 100 s |

Each figure is from one run. No put got a wrong outcome.

## Cause

The logs show three stages. The reasons for the first two come from reading the code, and were not traced.

- For 76 s of its second term the leader begins no handover. The first term's copy of the entry is still on the connections, and the new probes wait behind it. `Replicator` times no transit until a probe is answered, and `LinkProgress` counts the old copy's bytes as progress.
- It then steps down through `isFeedingNoQuorum`, and wins again 11 s later. Probably its queued probes keep the followers from campaigning until then.
- In its third term it begins a handover, but has not committed. So it stays until the entry has crossed a second time.

## Fix

None was tried. Stepping down before the first commit shortens only the last stage, and would bring back a stall that has no end.

A fix to try: have followers report whether they hear a quorum without the leader, and step down after 10 s without a commit if they do.

## Tests

`StalledVotersTest.aCrawlingLeaderThatWasElectedAgainGivesWayOnceTheOthersCanElectOne` is expected to fail.
