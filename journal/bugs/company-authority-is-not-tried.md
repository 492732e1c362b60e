# `replace-authority` signs certificates that are refused

- **Kind:** crash or hang
- **State:** open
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
