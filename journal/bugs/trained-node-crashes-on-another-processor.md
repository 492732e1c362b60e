# A trained node crashed on another processor

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the operator's commands

## How it showed

Caches were trained on a processor with AVX-512, as when an image is built on one machine and run on another. On an emulated processor without AVX, every start ended with `SIGILL` in `~AdapterBlob`.

## Cause

JDK 25 stores call adapters as machine code in the cache, and does not check the processor when it loads them. We had assumed that a cache holds only classes and profiles.

## Fix

`node.flags` turns off the caching of adapters and stubs. Training and running both read that file. Naming each cache after the processor was rejected: an image would then silently run untrained nearly everywhere.

## Cost

A node generates about 700 adapters at its start, as an untrained one does. That was not timed.

## Tests

`LauncherTest.aNodeTakesNoMachineCodeFromATrainedCache` demands that every `AOT…Caching` flag of the JDK is turned off, so it also fails if a later JDK adds one. The case that showed the crash needs an emulator and two minutes of training, and holds.
