# A review of write order, addresses, backups and the disk reserve

This review is model-labelled. Its author wrote none of the code, read it up to `39c897c`, and tried to build schedules that lose or
double a write, give a wrong read or strand the cluster. It found one broken promise. The other schedules were tried on paper only.

## Finding

**A listener's disk could block writes, against P1.** The leader refused new keys while most listeners were short of space. So a sole
listener, on a disk that another program had filled, stopped every new key of the cluster. Only voters count now (`39c897c`).

Three cases of `SpaceWatchTest` fail without the fix. `SmallDiskTest` had required the refusal. In its place it now writes more than the
listener's disk holds, and requires that every write is taken. [disk-reserve.md](disk-reserve.md#who-can-stop-new-keys) has the cost.

## Tried, and found sound

| Schedule | What stops it |
|---|---|
| **[Writes that pass each other](slow-reads.md)** | |
| A row is read, and a later write changes it and is applied before the reader is decided | No effect is forgotten above the index at which the oldest undecided write began |
| A rename or batch reads its rows at different indexes | The pending effects bring each row up to the decision |
| A large batch and a single write race for a key, with no lock in common | The same. Only their order is open |
| A put passes its bucket's deletion, or earlier deletes remove all the keys that the deletion read | The bucket's lock, and reading one more key than all held writes can change |
| A retry passes its first attempt | Both take the same locks, and the session is consulted at the decision |
| A write that was given up is passed by its successor, or by the closing of its session | It is then refused, as settled or as expired |
| A read stalls past `decide_by` | The bound is checked at the decision |
| The survey's first entry passes a write that arrived at level 1 | That write is decided at level 2, and makes its class known |
| **[Addresses](addresses.md)** | |
| Two voters swap, and one's acknowledgement counts for the other | Links are keyed by id, and the `Welcome` is compared with it |
| A voter keeps its `Replicator` across a move, with a disk that holds less | A new run resets what it has acknowledged |
| A superseded process draws the address to itself | Only the named start moves a member |
| The log names one address for two voters, halfway through a swap | Neither the count nor the reading of `node.json` needs them to differ |
| **Quorum** | |
| A promotion goes ahead after 10 s with too few witnesses | The wait only ends the gathering; the count is judged as before |
| Repeated elections skip numbers while a member joins | Configurations are compared by "at least", so gaps do no harm |
| **Replicas and reads** | |
| A follower that holds back repeats a durable index from an earlier leader | Each term has a new `Follower`, which starts from 0 |
| A majority holds back, and waits for a commit that needs them | Only committed entries count as backlog, and applying those needs no message |
| A [backup](backup.md) resumes on another pin, or on a node that has restarted | The token holds the pin's random id, its index and its ranges. With any other, the file is cut to nothing |
| A backup is killed between a range, its checkpoint and the rename | The file is synced before the checkpoint, and cut back to it |
| A [packed page](packed-pages.md) resumes after another listing has used the scratch space | The first name of each turn is whole |
| Two keys share 16 bits in a run's hash index | A wrong guess falls back to the index pages. The hash is the same in every process |
| A leaf of `KeyOrder` splits under a reader, or beside a key that is a prefix of another | Searches hold the lock, and a leaf's depth comes from its two bounds |
| **Operations** | |
| A refusal for space answers the retry of a write that may have happened | Retries are answered first, and the client keeps its doubt |
| A draining listener drops a write that it has forwarded | It refuses only what it has not taken, and waits for the rest |
| A step of replacing the authority is cut short, repeated or run out of order | Each checks the files that the last one left |

## Two tests that changed with the quorum fixes

Both are as strict. The model's `record` bound is the most rewrites of a configuration in one schedule, and the newcomer now needs one.

| One voter to three | States | With `IGNORES_CONFIGURATIONS` |
|---|---|---|
| `record=2`, the old bound | 849 | No fork: the search no longer reaches three voters |
| `record=3`, the new one | 1,649 | Forks |
| `record=4` | 4,019 | Forks |

The product's rules pass all three. The test of a sole voter's old disk now configures the newcomer too. Its assertions are the same,
and the founder is alone when they are made.

## Left open, and since closed

| Point | Now | Test |
|---|---|---|
| Nothing refused a second process of one voter | [Two guards](roll-call.md#two-processes-of-one-voter) do | `AddressesTest`, `PeerNetworkTest` |
| A `node.json` that listened on `0.0.0.0` without `advertise` got that address logged | A voter takes its entry in `voters`, as its peers did in 0.1.0. Any other node is refused | `NodeConfigTest` |
| A peer's revocation list under the old authority replaced the stored one, and the node could not start once that authority was retired | A stored list that says as much is kept | `AuthorityChangeTest` |
| A slow leader could hand over, again and again, to a voter that is short of space | Voters tell each other, and the rule passes over such a voter | `SickVotersTest` |

## Left open

- `SmallDiskTest` failed one of three runs on a loaded machine, in the case where only voters have small disks. New keys were refused at 29.0 MB, and it
  requires 33.5. The cause was not isolated. A merge that lasts over a second would do it: its output is then charged on top of the room reserved for it.

## Not read

The client's side of address changes, the HTTP side of draining, the reloading of TLS contexts, `LoopReader`, and the listener store's page pool and merges.
No node of 0.1.0 was run: level 1 was judged from the new code alone.
