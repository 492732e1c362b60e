# The format level

## The problem

Release 0.1.0 could not change any format node by node. Wire versions had to be equal, so raising one split the voters.
Nothing held a new leader back, so old followers would acknowledge a payload that they could not apply. An entry of an
unknown kind was skipped, and a put with an unknown field overwrote the key: a new condition would have been ignored by
an old leader. Nearly every fix in 0.2.0 needs a new field somewhere, so this came first.

## Two levels, not one

The obvious design is one number in the log, as in Kafka's feature levels. It says what a leader may write, but it does not
keep an old node out. An old listener that was down comes back, is fed entries that it cannot parse, or worse, copies a
checkpoint from after the raise and never sees the entry at all. A spool that starts after the raise has the same hole.

So each node also has a *required* level, which is stored in `identity`, never falls, and spreads ahead of the data:

1. `upgrade` raises the leader's required level. The leader then logs the raise, as a field of the membership.
2. A node that raises its level stores it, closes the links to peers that cannot read it, and puts a notice at the head of
   every other link. A new link begins with the notice.
3. So on every link the notice precedes anything of the new level, and a node has locked the old release out of its folder
   before it writes such a thing there.

Features look at the applied level. Peer messages and files look at the required one.

A new cluster's folders are created at the newest level, and its first leader logs the raise by the same rule, before it
decides any write. An emptied folder starts at level 1 and learns the level from its first peer, so emptying a node in a
mixed cluster raises nothing.

## Options that lost

- **A new entry kind.** The membership is already tracked in the log's index, in checkpoints and across truncation. A new
  kind needed all of that again.
- **Closing every link at the raise, so that all greet again.** Followers take a closed link to the leader for its death,
  so the raise would cause an election.
- **A level that falls again if its entry is truncated.** The folder would have to be reopened to the old release, for a case
  that arises only after the operator has asked for the raise. Instead any leader with the higher level finishes the raise.
- **Refusing an old peer from its `Welcome`.** A node sends messages right behind its `Hello`, before the answer. So the `Hello`
  names the required level as its protocol version, which 0.1.0 refuses by itself.
- **A list of the new request fields.** It would be forgotten once. `NewFields` lists the *old* ones, which are frozen, so a new
  field is refused at level 1 unless somebody says otherwise. It uses reflection, but only at level 1.

The check in `upgrade` that every node is new reads the directory, which is up to three seconds old. That is safe, since a node
that it misses is only shut out until it is upgraded.

## What is left open

On loopback, a node cannot tell an old listener that forwards a write from an old client. Such a write is a valid level-1 write,
and there are no rights to ignore. With credentials it is refused.

`UpgradeTest` runs all of this against a build of `85b6248`, in about 75 s.

## Details that the manual leaves out

These held for 0.6.0.

### Stored and wire formats: the format level

`protocol.Feature` and `FourthLevelFields` list what needs level 4, and [Upgrading](../docs/operations/upgrading.md) says how to raise the level, and what each release wrote.

- A request that needs a higher level gets `UpgradeRequired`. A node refuses a request with an unknown field, and stops at a log entry of an unknown kind.
- A node is told the new level before it is sent anything of that level. It stores the level in `identity` as soon as that peer leads or feeds it. From then on it refuses older peers, and an older release refuses its folder.
- `identity` has at least version 3 once this release has opened the folder.
