# A listener never receives an entry that takes over 1.5 s to arrive

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/large-entry-never-crosses-slow-link

## How it showed

An entry of 15 MB crossed a link of 25 Mbit/s over twenty times, and was never applied.

## Cause

The answers to a child's pings wait behind the entry. The child dropped its silent parent, and then the entry, and asked for it again.

## Fix

Bytes of an unfinished message count as progress, so the child does not drop its parent. It still looks for a faster one, but once three moves have
brought its patience to the limit, it stays for as long as a large entry keeps arriving.

## Tests

`StalledVotersTest.aLargeEntryReachesAListenerOverASlowLink`, with one possible parent and with five.

## Cost

With several possible parents, up to three copies of the entry are sent in vain.
