# The proxy gives a listing's token to the other side

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** clients/proxy-listing-skips-keys-when-listeners-go-unready

## How it showed

The listeners went unready between two pages, and a listing of 100 keys gave 20, or 120, with no error. The store read a listener's token as a key.
ListBuckets on a listener likewise read any token as a bucket's name.

## Cause

`haproxy.cfg` routed each page only by whether a listener was ready.

## Fix

The proxy routes a page with a token by the token's shape. ListBuckets' tokens end in a checksum, and any other is refused.

A new fixed prefix was the first idea. During a rolling upgrade, the proxy would then have sent the old listeners' tokens to the store, which is this bug
again. So objects' tokens are unchanged, and are known by what they decode to. Buckets' tokens are made so that an old listener reads them rightly.

The first version looked only at the first byte and the alphabet. Independent model-run testing of the fix showed that this took the store's token
`Accounts_2026_part_009` for ours, so that listing failed during an outage. The proxy now also requires that the name in the token is UTF-8.

The rule also asked for `list-type=2`, spelt plainly, so `list-type=%32` took our token to the store. So did an escaped name, and a repeated token, since HAProxy stops at the first value that it cannot decode.
Now the token alone decides, and the proxy refuses a query in which it could miss one. Decoding the whole query first was rejected: one bad escape makes `url_dec` give nothing, and a prefix could pass for a token.
That refusal first took any escaped letter or hyphen in any name, and so refused GETs of objects that 0.5.0 had served. It now spells out both forms of each character of `continuation-token`.

## Tests

`ForwardingTest.norDoesOneInAQueryThatIsSpeltOddly`,
`ProxyTest.aListingStaysWithTheSideOnWhichItBegan`, `aListenersTokenIsKnownWhateverNameItHolds`, and `S3ReadTest.aTokenOfAnotherServiceIsNotTakenForABucketsName`.

## Cost

A listing that began on a listener gets 503 while none is ready. A paged ListBuckets that began on a listener of 0.2.0 is refused by a newer one,
and must begin again. The new `haproxy.cfg` sends its token to the store, so it is installed after the listeners are upgraded.

## What remains

A token of the store that happens to decode as one of ours gets 503 or 400, never a wrong page. It must be 14 or more letters, digits, `-` and `_`, and begin
with `A`. An unmistakable mark would end that, but a listener of 0.2.0 would refuse it, so it needs a format level.
Passing a token that fails its checksum on to Quarry was rejected: a listener's own token fails it after a restore, and would then get a wrong page. testing/cases/proxy/stores-token-is-taken-for-a-listeners shows the refusal.
So does `StoreWithOwnIndexTest.itsTokenReachesItThoughItLooksLikeAListeners`, which is expected to fail.

Two more designs were rejected without being built:

- A mark inside the token's name, which old listeners would accept. Keys may hold NUL, so any suffix makes an old listener skip some valid key. That trades a refusal for a wrong page.
- A proxy that knows only marked tokens. It would give the store the tokens of listings that were under way at its reload. It cannot add or strip a mark itself, since the query is signed.
