# A local cluster's processes take another cluster's credentials from the environment

- **Kind:** unavailable
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools

## How it showed

With `QUARRY_META_CREDENTIALS` set as in the manual, `train` failed: "ledgerview ended with code 1 ... certificate.pem: no such file or folder". So did `up`.

## Cause

The local mirror is started with `--seeds` and no `--credentials`, so it took them from the variable that it inherited. So did the commands that `faults` runs.

## Fix

`Commands.process` starts these children without `QUARRY_META_SEEDS`, `QUARRY_META_CREDENTIALS` and `QUARRY_META_DATABASE`.

## Tests

`UpTest.itsProcessesIgnoreTheVariablesThatNameAnotherCluster`.

## Cost

None.
