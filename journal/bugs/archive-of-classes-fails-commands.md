# The launcher's archive of classes made commands crash or fail

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools

## How it showed

A kill while the launcher wrote `commands.jsa` made later commands warn, and a half-zeroed file crashed them. Lack of room for the file made a successful `rm` exit with 1.

## Cause

We had assumed that `-XX:+AutoCreateSharedArchive` replaces any unusable archive. Tried on JDK 25, it replaces a short file, maps one with a zeroed body unchecked, and only warns of a zeroed header.

## Fix

The JVM verifies the archive's checksums, and goes on quietly without a damaged one. The launcher creates none with less than 64 MiB free.

## Cost

Each short command checksums the archive, and runs `stat`. A damaged file stays until it is deleted, and commands start more slowly meanwhile. Neither was timed.
A disk that loses its last 64 MiB during an installation's first command can still change that command's exit code.

## Tests

`LauncherTest.aDamagedArchiveOfClassesChangesNoResult` and `norDoesLackOfRoomForIt`.
