# Credentials

## Problem

A thousand listeners must be started from identical files, credentials must come and go without
downtime, and nothing but a voter may vote or append. These are choices among designs, made on paper;
only the cost of a check was measured.

## Decisions

**The role is in the certificate, and access keys are derived.** Adding a credential then touches no
node. A list of allowed credentials, in files or in the replicated log, was rejected: files would
have to reach every node, and a node needs to judge its peers before it has any log.

**Voters' ids start with `voter-`, and no others may.** Listeners share one certificate, so it cannot
name them. Checking a claimed id against the membership would fail exactly when a node's membership
is out of date. With the prefix the check needs no state.

**The revocation list is signed, and floods over the peer links.** Any node can pass it on, and one
that was down gets it with its first link. Polling the voters would have cost a connection from
every listener. X.509 CRLs name certificates, but a revocation here must cover a credential's
renewals and its tokens too, so the list names key ids.

That list alone was not durable: see [logged-credentials.md](logged-credentials.md). It stays, because a
node judges its peers before it has the log.

**Renewal keeps the key.** Only one file changes, so no node can see a new key with an old
certificate. A leaked key is handled by revoking it and adding the name again.

**The native client checks no host name.** The authority is private to the cluster, and only nodes'
certificates carry the server usage. Host names would need one certificate for each listener.

**Known cost.** To check an S3 signature a node must know the secret, so any node could derive any
access key. Keys are therefore capped at the right to write, which listeners need anyway to forward.
