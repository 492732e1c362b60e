# A killed listener forgot the voters, and stayed unready while its seeds were down or replaced

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the core
- **Cases:** none

## How it showed

A serving listener was killed and restarted while its one seed, one voter of three, was down. It replayed its log, yet its status named no voters, and every read got 503. The same happened when its seeds had all been replaced while it ran. After SIGTERM it served again. Release 0.2.0 does the same. Nothing was lost or answered wrongly.

## Cause

`ListenerReplica` took the voters only from its store. After a kill that is the last flush, which on a quiet cluster may be empty or long out of date.

## Fix

It also takes the newest membership in its log, and the newer of the two counts. A listener's log holds only committed entries. The membership only says whom to ask: the seeds are still asked when those voters fail, a node's newer account replaces it, and a read's quorum is judged by the leader's report alone.

A listener seldom syncs its log, so a power cut could still lose that membership. `RelayAppender` now syncs after each membership entry. Nothing waits for that sync.

The cost is that sync, and one entry decoded at start. If the voters in its log are all gone, a killed listener now tries each for about 100 ms before its seeds, as one that was stopped cleanly does.

During a first copy neither the log nor the store names a voter. So `ContactList` stores the addresses of the voters and of four listeners, within half a second of a change, and they are further seeds at the next start.

## Tests

`AddressesTest.aListenerWithNoDataAndADeadSeedFindsTheNodesThatItKnew`. `RestartedListenerTest` has both forms, a power cut under 64 seeds, and a listener that must go by its seed because every voter in its log is gone.

## What remains

A listener needs new seeds if [all of those nodes have gone](node-that-missed-changes-waits.md).
