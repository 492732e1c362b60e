# A read was answered after its credential was revoked, or past the lag limit

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of credentials, and of the known bugs
- **Cases:** security/revoked-reader-gets-later-writes, known/cut-off-voter-answers-after-slow-read

## How it showed

A reader's stat waited for a check, and came back with a record that was put after its revocation. A voter that was cut off answered a slow read seconds past its lag limit, with a key that had been deleted.

## Cause

The credential was judged when the read arrived, and the lag when it left the queue. Either could change while it waited for a check, a worker or the disk.

## Fix

`BudgetedCall.finish`, which every native and HTTP reply passes last, asks both again, and sends a refusal in place of the answer. Settings are published before the rows of the same step,
so an answer that reflects a later write is judged by settings that have the revocation. The earlier checks of the lag stay, since they spare the work and end waiting polls.

## Tests

`ClientConnectionTest.aReadThatOutlastsTheLagLimitAtAWorkerIsRefused` and `TlsAccessTest.aReadThatWasAdmittedIsNotAnsweredAfterItsRevocation`.

## Cost

Each read looks at two clocks and two sets once more; not measured. A pin whose reply is refused stays until its lease ends.
