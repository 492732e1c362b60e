# A release that was unpacked over another ran the older one

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the manual's procedures
- **Cases:** release-unpacked-over-old-runs-old-code

## How it showed

The manual's only installation step was run over 0.2.0. Every node restarted, became ready and ran 0.2.0, while `--version` said 0.3.0.

## Cause

The jars have their versions in their names, so the old ones stayed. The launcher puts all of `lib/` on the class path, and for nodes it sorts them, so the oldest came first.

## Fix

The launcher refuses a folder with two releases, and the runbook says how to install one. Running only the newer jars was the other choice. But `tar` has by then
replaced files under a running node, and a copy made with `cp -r` kills it, so that way of installing should fail at the first machine.

## Tests

`LauncherTest.aReleaseThatWasUnpackedOverAnotherRunsNeither`.

## Cost

None. An older release that is unpacked over this one brings its own launcher, which does not check.
