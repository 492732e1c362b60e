# A killed `rm -r` went on deleting

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the operator's commands

## How it showed

`rm -r` got SIGTERM with 199,000 of 200,000 keys left, and its exit code said so. All of them were then deleted. It had to be the first short command of an installation, which it is again after each upgrade.

## Cause

The script ran that first command as a child, so that it could rename the class archive afterwards. A signal ended only the script.

## Fix

The script always replaces itself with the JVM, except as a container's first process, whose death ends the container. The JVM keeps the archive itself (`-XX:+AutoCreateSharedArchive`).
It writes the file in place, so only a command that gets a lock on `lib` may do that.

A `trap` was rejected, since it cannot cover SIGKILL. A background watcher that renames a temporary file cannot tell a finished archive from a killed run's.

## Cost

If the first command fails early, its smaller archive is kept, and later commands start more slowly until `lib/commands.jsa` is deleted. That was not timed.

## Tests

`LauncherTest.theFirstCommandEndsWithItsProcess`, with SIGTERM and SIGKILL.
