# An exit code or a reply says what did not happen

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and recorded histories
- **Cases:** clients/ls-cut-short-exits-0, clients/rm-r-says-nothing-happened-after-deleting, history/half-done-command-exits-nothing-happened, writes/batch-reply-names-time-it-did-not-store

## How it showed

`ls` exited with 0 after a failed write of its output. `rm -r` and `mv -r` exited with 5 after changing thousands of keys. A batch's reply named a time that was not stored.
Reading the code, and then tests, showed the same in `import` and `credentials revoke`. `voter replace` with a new voter that already voted shrank the cluster and said "Replaced",
and `ledgerview rebuild` said "Rebuilt" if the database had lost its request.

## Cause

`Main` took every error on a pipe or a device for a reader that had left. `Failures.report` went by the last call's error alone. `Decision.operate` took a batch's time from a put that it does not have.
`replace` and `rebuild` did not check that the end state was their own work.

## Fix

A command of several steps notes what it has changed (`Output.noteDone`). If it then fails, `Failures.report` exits with the new code 8, and adds the counts to the JSON. `StandardOutput` keeps the error of a write, and
excuses only a broken pipe. It does not wait on a full non-blocking pipe: a `FileOutputStream` does not say how much it wrote, and an interrupt would close a channel.
A batch names a time that it stored. `replace` refuses a new voter that votes, and `rebuild` requires a later generation with its definition.

## Tests

`PartlyDoneTest`, `WriteRulesTest.aBatchNamesATimeThatItStored` and `LedgerviewCommandsTest.aRebuildWhoseRequestIsLostDoesNotSayThatItRebuilt`.

## Cost

A script that runs a command again on 5 or 6 must do so on 8 too. A `voter replace` that stopped after its first half is finished with `voter remove`.
