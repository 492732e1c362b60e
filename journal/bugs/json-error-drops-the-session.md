# A JSON session went backwards after an error

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of untried leads

## How it showed

A session got `NoSuchKey` at index 13 from a voter, and then the deleted object at index 12 from a listener.

## Cause

Only successes had a token. An earlier review had seen this, and dismissed it because the manual advised sending the error's index as `minIndex`. That left the promise to the caller.

## Fix

One method, `JsonFrontEnd.writePosition`, writes the index and the token, for successes and errors alike. The `Forwarder` had the same mistake: it named the history only in a successful write's reply, so a token made from a refusal would have had none.

The Java client already advanced its session before it looked at the error. S3 has no sessions.

## Cost

None.

## Tests

`JsonSessionTest.everyReplyWithAnIndexCarriesTheSessionOn` runs every error code through a read and a write.
