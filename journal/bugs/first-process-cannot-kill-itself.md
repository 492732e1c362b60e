# In a container, a command that ran out of heap exited with "no such key"

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of import
- **Cases:** out-of-heap-as-pid-1-exits-3

## How it showed

As process 1 of its namespace, `import` with too small a heap exited with 3.

## Cause

[The earlier fix](import-runs-out-of-heap.md) has the JVM send itself SIGKILL. The kernel drops that signal for process 1, and the JVM then exits with its own code, 3.

## Fix

As process 1, the launcher runs the JVM as its child, and passes on the signals that the JVM handles. The first try left out SIGHUP and SIGQUIT, which testing showed. Nodes still replace the shell, since their exit codes promise nothing.

## Tests

`LauncherTest.aContainersFirstProcessEndsAsKilledWhenItsHeapIsExhausted`, and `aContainersFirstProcessPassesOnItsExitCodeAndSignals` for what must not change.
The second used to signal as soon as the JVM existed, and failed once when that was still starting and so exited with 1. It now waits until the command connects.

## Cost

One idle shell in such a container.
