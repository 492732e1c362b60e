# `replace-authority` signs certificates that are refused

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/tools/company-authority-stops-the-cluster, testing/cases/tools/constrained-authority-shuts-out-https-clients

## How it showed

Every step succeeded, with a valid intermediate of a company.

- If its key identifier was not a SHA-1, as with Go 1.25, no node was ready afterwards.
- If it had name constraints, HTTPS clients refused every node.

## Cause

- `Certificates.builder` computes the key identifier of the authority, instead of copying it.
- Every node certificate names `node.quarry-meta.internal`, which the constraints do not permit.
- `Signer.adopt` never validates a certificate that the new authority has signed.

## Fix

**An authority is trusted only after a certificate that it signed has been validated.** `trust` signs a trial certificate for each node, with its names, and validates it up to the company's root.
A root with name constraints goes into the path too, because Java ignores an anchor's. Certificates repeat the authority's own key identifier, and keys for RSA-PSS are refused.

We did not validate at every `renew`, since that would stop a cluster that already runs under such an authority and uses no HTTPS. A host that is added later is checked: see [the later fix](later-host-breaks-name-constraints.md).

## Test

`CompanyAuthorityTest` makes its authorities with OpenSSL, which also verifies the results.
