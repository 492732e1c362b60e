# Some answers through the proxy are not the store's

- **Kind:** wrong answer
- **State:** narrowed; unrecorded classes and `start-after` remain
- **Found by:** model-run testing and reading of the proxy
- **Cases:** testing/cases/proxy/unrecorded-class-is-listed-as-standard

## How it showed

- A listener's HeadBucket said `us-east-1` where the store names no region, and its listings named one owner for everything.
- A listing says `STANDARD` for a class that was never recorded.
- By reading, paging by `start-after` can change sides. That is wrong only if Quarry does not list in byte order.

## Cause

A listener gives defaults for what it does not know. A `start-after` does not say which side served the last page.

## Fix

The proxy sends HeadBucket, and listings that ask for owners, to Quarry. It removes the region from listeners' other replies.

## Cost

Quarry serves those requests.

## What remains

Every interface takes a missing class to mean `STANDARD`, and `import` stores that word, so a listener cannot tell the two apart. Sending every `start-after` to Quarry would make each such listing
change sides after its first page, and sending none would fail them while listeners are down.

## Tests

`ProxyTest.listenersGetHeadsAndListingsAndNothingElse`. Its loads and waits used HeadBucket to reach a listener, and now use HeadObject with the same limits.
An independent model-run reading found it as strict as before.
