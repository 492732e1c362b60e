# The archiver and `renew` hide lasting failures

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/archiver-runs-on-when-its-bases-are-refused, testing/cases/operator/renew-succeeds-under-an-ending-authority

## How it showed

- The archiver only warned of each 403 for a base, and nothing could be restored.
- `credentials renew` exited with 0 when it gained no time, and even when the new certificate had expired.

## Cause

- `Archiver` retries every failure of a base.
- `Signer` silently caps a certificate at its authority's end.
