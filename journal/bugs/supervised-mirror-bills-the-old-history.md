# A supervisor restarted a refused mirror until it billed the old history

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the exit at conflicting seeds
- **Cases:** testing/cases/operator/restarted-follower-takes-the-old-history

## How it showed

A new mirror and archiver had a seed of each of two live histories, and were restarted whenever they exited, as the Helm chart's are. The new history's voter went down for 12 s.
Both then kept to the old history, and the mirror closed exact periods for 1,000 bytes where the new one held 7.

## Cause

[The first fix for a refused mirror](refused-mirror-never-recovers.md) had it exit with 9. Only its process remembered the conflict, and only the systemd units knew not to restart it.
Before that, a mirror without TLS waited, and billed nothing in the same steps. The archiver had always exited, and by reading so had a mirror with TLS.

## Fix

`SeedConflict` keeps both running, and logs once a minute what to do. They go on serving their metrics, for the alerts. Exit code 9 is gone.
A mirror exits as soon as its database shows a history, since that may only have been unreadable.

Storing the conflict was rejected on paper. It needs a new format, and a command to clear it.

## Tests

`TwoHistoriesAmongSeedsTest`. It replaces `UnknownHistoryTest`, which checked the units. The case now supervises both programs, where it had checked their exit codes.

## Cost

An operator must still restart them. A supervisor shows them as running meanwhile.
[Like any new client](../bare-seeds.md#what-no-program-can-see), one that starts while a leader is down sees only the other.

## Since then

[Named histories](../named-histories.md) replaced the mirror's part of this fix. A new mirror or archiver needs a name, or a majority of its seeds.
