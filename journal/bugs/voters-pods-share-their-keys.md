# Every voter's pod can read every voter's key

- **Kind:** security
- **State:** narrowed
- **Found by:** a model-run reading of the journal
- **Cases:** none

## How it showed

With the Helm chart, whoever took over one voter's process could read the keys of a majority.

## Cause

A StatefulSet has one template, which cannot name a different Secret for each pod. So every pod mounted them all.

## Fix

Only an init container mounts the keys. It copies the pod's own into a volume in memory, and links to the Secret's other files, which Kubernetes keeps current. The voter's container mounts those files without the keys.

A `subPath` for the whole folder was rejected, because it is never updated. A StatefulSet for each voter would rename the pods and their claims, and so move every voter of a running cluster.

## Test

`a_voter_holds_no_other_voters_key` in `testing/chart/rehearse.py`, which reads the running containers' files.

## Cost

A voter that is issued a new key needs a new pod. A restart of its container is not enough.

## What remains

The kubelet of a voter's machine still fetches every voter's Secret. If such a machine is stolen, revoke all the voters. The rehearsal shows that in `expected_to_fail_a_voters_machine_fetches_only_its_own_key`. Like the rest of the chart, this has not run on Kubernetes.
