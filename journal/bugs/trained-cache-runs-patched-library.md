# A trained cache ran the old code of a patched library

- **Kind:** other
- **State:** fixed
- **Found by:** a model-run reading of the manual's caveats
- **Cases:** none

## How it showed

It was read from the launcher: a library that is replaced by one of the same name and size kept its trained cache, and the JVM does not check.

## Cause

The caches' folder was named after other libraries' names and sizes only.

## Fix

It is named after every jar's content. Their times would have been cheaper to read, but a copy of an installation changes those.

## Tests

`.ci/release` changes one byte of a library.

## Cost

A node's start reads 150 MB of jars, which took 0.28 s from the page cache.
