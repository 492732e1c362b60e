# Revocations and secrets in the log

## Problem

A model-labelled review of release 0.1.0 showed three faults on real processes. The leader answered a revocation before it had saved or
spread the list, so losing it brought the credential back. A starting listener forwarded a revoked token's write before any peer had sent
it the list (3 starts of 3). A listener added from an older folder accepted keys of a root secret that had been replaced. All three have one
cause: the truth lay in each node's configuration folder, which is neither replicated nor always writable.

## What is logged

One setting for each revoked key id, and one for each root secret's fingerprint with the time at which it ends. Logging the signed list whole
would have rewritten every earlier id at each revocation. Ids only ever join the set, so the log and a node's own list can be merged by union,
and neither has to win.

The peer-to-peer list stays at both levels. At level 1 it is all there is. At level 2 the leader logs whatever its list has and the log lacks,
which is also how revocations cross the upgrade. The first version of that left up to half a second in which `upgrade` had returned and the
log had nothing, so `upgrade` now waits for it.

## Who may retire a secret

The procedure of 0.1.0 has no command: the operator edits a file on every node. It had to go on retiring the old secret.

- **The next `credentials revoke` sends the authority's fingerprint.** Simple, but an operator who stops before that step retires nothing, and an
  authority restored from an old copy would retire the right secret.
- **The leader logs any fingerprint that the log has not seen.** Then one voter with a mistyped file retires the real secret for good by winning an
  election.
- **The leader logs it once a majority of the voters report it in their status.** Chosen. It costs a round of status calls only while the leader's
  own fingerprint is unknown.

A fingerprint that the log does not name counts as retired once it names any, because it may have been replaced before the upgrade. Such a
node stays ready: during a replacement by hand the first voter is in exactly that state, and a rolling restart would wait for it for ever.
Only a secret that the log has ended makes a node unready.

An overlap ends by each node's clock, and the leader then logs the end, so a clock that is set back cannot reopen it.

## How current a node must be

Refusing forwarded writes whenever the node is past its lag limit would have failed writes in every failover longer than 2 s, which are retried
today. Instead a node must have caught up once since it started, and each forwarded write carries its caller's key id and fingerprint, which the
leader judges again. Reads need nothing more, since a node past its lag limit refuses them.

## The quorum guard is in the command

The leader sees only key ids, and may be of release 0.1.0. The command knows the name, and can refuse before the authority has signed
anything, so nothing needs undoing. The leader's view of who is reachable lags a death, so the command also asks each remaining voter.

## A failed attempt at level 1

The command was going to hand the list to a majority of voters directly. The client sends every admin request to the leader, whichever node
it is asked to use, so that would have counted the leader three times. It was removed before it landed, and the docs state the limit instead.

## Expiry

A write on a connection whose certificate had expired first got `AccessDenied`. But every long-lived connection meets that moment, even after a
timely renewal, so a careful client would have seen a failed call once a year. It is now `Unavailable`, and the connection is closed.

## Details that the manual leaves out

These held for 0.6.0.

### Credentials: tenants

- Its pins have no count or digest, and have split points only within a bucket that it names. All tenants together may hold half of a node's pins.

### Credentials: revoking

You cannot revoke a voter if the other running voters would be no majority. An unconfirmed revocation is sent with the next one, and until then a voter's blocks `replace-authority`.
A name that you add again gets a new key, so its holder must restart. A client's old folder moves to `authority/replaced/`.

### Credentials: replacing the root secret

A majority of the voters' clocks times the overlap, so `--overlap` is refused while they disagree. A second rotation ends any earlier overlap, and a retired secret can never return.
If a rotation is interrupted, run it again. That can shorten its overlap, but not extend it.

To do without the command, write 64 new upper-case hexadecimal digits into that file, in the authority's folder and on every node. Then revoke the clients and add them again.
Until the first `revoke`, running nodes keep the old secret, and restarted ones refuse every key. It is retired once the leader and a majority of the voters have the new file.

### One endpoint for jobs: keys

If the file is truncated or belongs to another cluster, a running node keeps its old keys, and a stopped node does not start.

The adopted secrets are never in the log or in a backup, but every node has the file. If a node's folder leaks, run [`revoke --rotate`](../docs/operations/credentials.md#revoking-a-node), and change the keys in Quarry.
`adopt` then refuses the leaked secrets, including any that you had dropped earlier. It recognises them by the `*.sha256` files in `authority/`. It also reads those of your other clusters' folders beside its own, as after [a restore](../docs/operations/runbook.md#restore-a-backup).
