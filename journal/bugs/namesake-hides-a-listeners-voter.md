# A voter of another history hid a listener's own voter of the same id

Fixed in 0.6.0. It cost availability only: the listener dropped every message of the other history.

## How we knew

`TwoHistoriesAmongSeedsTest.namedSeedsFindTheirVoterAfterItsNamesake` passed in two full runs, and hung in the third. Repeats showed it in 2 of 14.
Two restores from one set of files have voters of the same ids. The test runs both, and gives an empty listener both as seeds.

## Two causes

The network keeps two things by a voter's id, and both are decided at the greeting, which names no history.

1. `VoterProcesses` admits one process for each id. It freed the namesake's place at its first message, but the namesake's next link took the place again, so the real voter was "already running".
2. `AddressBook` sends to the address where the id last answered. If the namesake's greeting came second, every read check and request for a feed went to it. It answered each, so no link failed, and the book never moved on.

| | Hung |
|---|---|
| Neither fixed | 2 of 14 |
| The dismissed process is remembered | 1 of 30 |
| Its address also goes to the back of the book | 0 of 60, on a busy machine |

The first fix was taken for the whole, since it explained the one log that we had read. The second log said "fed by voter" and then "another history" four times a second, which is the rate of the listener's own requests.
We then guessed that the two shared a link. They do not: a route has the address too.

Sixty runs would miss a rate of 1 in 30 about one time in eight, so `PeerNetworkTest` forces each order.

## What we did not do

A history in the greeting would keep the namesake out from the start. It changes the wire format, and an empty node has no history to name.
