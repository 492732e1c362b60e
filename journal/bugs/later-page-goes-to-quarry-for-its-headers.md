# A later page goes to Quarry because of its headers

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/proxy/later-page-with-another-header-changes-sides

## How it showed

A listener gave the first 5 of 20 keys through the proxy. The next request had its token, and also `Origin` or `x-amz-request-payer`. It got 200, no keys, and `IsTruncated` false.
A browser that goes on with a server's listing sends such a request. It takes no fault, and showed in every run.

## Cause

In `haproxy.cfg`, the rules that leave a request to Quarry come before `allow if get listeners_token`. The store then reads the token as a key.
By reading, an unknown parameter or a request without Signature V4 does the same. [The fix for tokens](proxy-gives-token-to-other-side.md) covered only requests that a listener would take.

## Fix

The proxy itself answers 400 `InvalidArgument` to a listing that has a listener's token and that only Quarry can judge.
Sending it to a listener was rejected, since the answer would lack what Quarry adds, such as CORS headers.

## Test and cost

`ProxyTest.listenersGetHeadsAndListingsAndNothingElse`. Such a listing must begin again, with the same headers on every page.
