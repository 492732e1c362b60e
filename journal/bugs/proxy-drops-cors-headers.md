# A browser's reads through the proxy lacked the CORS headers

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to the proxy
- **Cases:** browsers-reads-lack-the-cors-headers

## How it showed

Once a bucket was marked complete, HEADs and listings with `Origin` lacked the store's `Access-Control-Allow-Origin`.

## Cause

Only `x-amz-` headers sent a read to Quarry, and listeners know no CORS rules.

## Fix

A request with `Origin` goes to Quarry. That costs browsers the listeners' speed.

## Test

`ProxyTest.listenersGetHeadsAndListingsAndNothingElse`.
