# `helm upgrade` replaces a voter while others are down

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operator/helm-upgrade-with-a-zone-down-stops-the-cluster

## How it showed

With two of five voters down, `helm upgrade` replaced a third pod, which nobody could then verify. Reads and writes stopped until the two returned.

## Cause

A rolling update of a `Parallel` StatefulSet looks neither at the lower pods nor at the disruption budget.

## Fix

The voters' StatefulSet uses `OnDelete`. The manual replaces their pods by eviction, which the budget refuses while another voter is not ready. It also shows how to give `--trust-disk` to the next pods only.

`OrderedReady` was rejected, because after a power cut the first pod cannot become ready alone. A chart value for `--trust-disk` would stay set, and later vouch for a restored volume.

## Test

`only_an_eviction_replaces_a_voter` in `testing/chart/rehearse.py`. The manual's `kubectl` commands have not run on Kubernetes.

## Cost

An upgrade has one more step.
