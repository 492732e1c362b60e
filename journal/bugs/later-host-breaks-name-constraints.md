# A host that is added later shuts HTTPS clients out of a node

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to credentials
- **Cases:** none beyond its test

## How it showed

Under a company's authority that permits only `example.com`, `credentials renew cluster voter-1 --host meta.other.org` succeeded.
OpenSSL then refused the whole certificate, with `permitted subtree violation`. No renewal removes a host, so the only way back was to revoke the voter.

## Cause

Only `replace-authority trust` [tried the authority](company-authority-is-not-tried.md), with the hosts that the nodes had then.

## Fix

`add` and `renew --host` validate a trial certificate for the new hosts before they write anything.
They skip this if the authority's certificates are refused whatever their hosts, since an earlier release may have adopted such an authority for a cluster without HTTPS clients.

## Cost

A cluster without HTTPS clients can no longer add a node whose host its authority's constraints forbid.

## Test

`CompanyAuthorityTest.aLaterHostThatBreaksItsConstraintsIsRefusedAndChangesNothing`.
