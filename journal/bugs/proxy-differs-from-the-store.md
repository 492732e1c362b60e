# Some answers through the proxy are not the store's

- **Kind:** wrong answer
- **State:** open
- **Found by:** model-run testing and reading of the proxy
- **Cases:** none

## How it showed

- A listener's HeadBucket said `us-east-1` where the store names no region.
- By reading, a listing says `STANDARD` for a class that was never recorded.
- By reading, paging by `start-after` can change sides. That is wrong only if Quarry does not list in byte order.

## Cause

A listener gives defaults for what it does not know. A `start-after` does not say which side served the last page.
