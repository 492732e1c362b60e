# The Java client hangs up on a reply that is arriving

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of clients, and of cut links to the tools
- **Cases:** clients/client-hangs-up-on-reply-that-is-arriving, tools/archiver-on-slow-link-records-gap

## How it showed

A page that needed over 4 s never arrived, however often it was asked for. An archiver on a link of 250 KB/s received 22 MB, and archived none of it.

## Cause

`Link` heard only whole frames, and a ping's answer waits behind the page.

## Fix

Any part of a reply is a sign of life. The call's own timeout still bounds a reply that trickles for ever.

That was not enough for the archiver. Between two parts of a page its node looked silent, so the read was hedged, the other node lacked the
changes, and the search asked the first again: the link filled with copies of one page. A search is no longer hedged.

## Tests

`SlowLinkTest`, and `HedgingTest.theOnlyNodeWithTheChangesIsNotAskedAgainWhileItIsSlowToSendThem`.

## Cost

A search that meets a paused node goes on after 3 s, when its connection is closed.
