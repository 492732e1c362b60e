# An exit code or a reply says what did not happen

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of clients and recorded histories
- **Cases:** clients/ls-cut-short-exits-0, clients/rm-r-says-nothing-happened-after-deleting, history/half-done-command-exits-nothing-happened, writes/batch-reply-names-time-it-did-not-store

## How it showed

`ls` exited with 0 after a failed write of its output. `rm -r` and `mv -r` exited with 5 after changing thousands of keys. A batch's reply named a time that was not stored.

## Cause

`Output.isOpen` takes every error for a reader that has left. `FolderBatches.run` rethrows the last call's error. `Decision.operate` takes a batch's time from a put that it does not have.

## Fix

None has been tried. Have `Failures.report` ask the command whether it changed anything.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
