# `status`, the status page and the alerts each misjudge health

- **Kind:** other
- **State:** open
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
