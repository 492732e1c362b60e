# One slow disk keeps the cluster down long after a power cut

- **Kind:** crash or hang
- **State:** open
- **Found by:** a sweep of the simulator, at seed 6005295 of `3540a8ed`

## How it showed

One of three voters took 781 ms for each sync, and then all three lost power. No write succeeded within the checker's 30 s. With a later deadline, the cluster recovers by itself after about 32 s. No safety check failed. It has not been tried on real processes.

## Cause

After a power cut, both the election and the first commit need every voter. The cluster went through that election twice.

| Seconds | What happened |
|---|---|
| 0 to 8 | The slow voter saved its state, heard late messages of the old leader, and then waited 5 s for listeners |
| 8 to 14 | The candidate gave up four terms while `ElectionBackoff` grew. The slow voter saved a vote for each in turn, so its fifth came after 6 s |
| 14 to 16 | The winner had trimmed its log, so the slow voter left Raft to copy a checkpoint. `Attendance` begins only on a request for a vote, so the leader heard no quorum, and stepped down |
| 16 to 25 | The slow voter installed the checkpoint. Its log had changed, so it waited for listeners again |
| 25 to 31 | The backoff had been reset by the leader, so the election took five terms again |

## What remains

No fix was tried, since the cluster recovers and nothing is lost. Each of these would shorten the outage, and none is plainly safe:

- Keep the backoff until a term commits. If that leader then died, the next election could wait up to 10 s.
- Merge the saves that wait for the disk. That changes the code which makes votes durable.
- Begin an attendance on an unverified leader's heartbeat. That changes when a voter without its state acknowledges entries.

## Tests

In `SlowDiskElectionTest`, syncs take 1 s and the outage lasts 37 s. `theyResumeWithinThirtySeconds` is expected to fail, and `writesResumeAfterAPowerCutThoughTheSlowVoterNeedsACheckpoint` passes.
