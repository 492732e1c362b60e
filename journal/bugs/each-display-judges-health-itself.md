# `status`, the status page and the alerts each misjudge health

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operator/status-tells-a-sound-voter-to-empty-its-folder, operator/failing-forwarded-writes-raise-no-alert, operator/listener-with-a-wrong-clock-refuses-s3-unnoticed, operator/status-page-says-healthy-while-puts-are-refused, operator/leftover-listener-makes-status-deny-the-leader, operator/restarted-listener-pod-stays-a-dead-target, operator/status-calls-a-denied-credential-an-outage

## How it showed

- `status` told the voter with the only running copy to start on an empty folder.
- Nothing reported that every forwarded write failed, or that a listener's wrong clock refused all S3 requests. The page said "healthy" while new keys were refused.
- A leftover listener, a restarted pod and a revoked credential were each reported as an outage.

## Cause

- `HistoryFence.admits` goes by the last message from any one voter.
- `Forwarder` counts no refusals, only voters' clocks are compared, and `status.js` ignores `spaceProblem`.
- `Survey` believes the highest term of any history, and keeps only a failure's text. `MissingListeners.look` goes by address alone.

## Fix

- A voter no longer advises on its own folder. `status` names a voter as outvoted only if most voters hold another history. Our first attempt named nobody, because after a crash the id was in the log and not yet in the store. A node now reports the id that its fence uses.
- `status` believes a voter of the history that most voters hold, and exits with 7 if every answer was a denial.
- A node reports forwarded writes that keep failing, and its own clock. The command and two new alerts use both. The page shows the first, and a short disk.
- The refusal by which a client learns a leader's clock no longer counts as a refused write.
- A listener is not missing if its id is present at another address.

## Tests

`ClusterReportTest`, `ForwardedWritesTest`, `MissingListenersTest` and `StatusPageTest`. Only its case covers the exit code for a denied credential.

## What was not done

The three displays share these facts, but each still words its own list. The page does not compare clocks, and `Gatekeeper`'s 503s are not counted.
