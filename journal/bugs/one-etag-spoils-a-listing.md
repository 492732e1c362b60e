# One etag makes a bucket's S3 listings invalid XML

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of writes and versions
- **Cases:** none

## How it showed

A JSON put gave an object an etag with U+FFFF. No parser took the page that listed it, even with `encoding-type=url`.

## Cause

XML 1.0 has neither U+FFFE nor U+FFFF, not even as a reference. URL encoding covers only keys.

## Fix

Such an etag or storage class is written as the RFC 2047 word that a HEAD gives, in listings of objects, versions, uploads and parts, and in a copy's reply. `If-Match` takes that word. Refusing the put would not have helped records that are already stored.

## Test and cost

`S3ReadTest.anEtagOrAClassThatXmlLacksIsListedAsAHeaderHasIt`. An entry that is not an MD5 in the standard class has its etag and class scanned once more.
