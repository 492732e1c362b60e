# One unsigned S3 request crashes a node

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of the JSON and S3 ports
- **Cases:** http/one-unsigned-s3-request-crashes-a-node

## How it showed

A HEAD of 32 KB with a made-up key named one long header 8,000 times in `SignedHeaders`. A node with 256 MiB exited with `OutOfMemoryError`.

## Cause

`CanonicalRequest` copied a header's value once for each time that it was named. That happens before the signature is checked, and no budget pays for it.

## Fix

A list that names a header twice gets 400. The canonical form is then at most a few times the head. The names are now a set, which also ends a quadratic search for unsigned headers.

Two other fixes were rejected. Hashing piece by piece would save the memory, but still hash hundreds of megabytes on an event loop. Requiring ascending order bounds nothing more, and would refuse a signer that sorts differently and works today.

## Cost

None that was measured.

## Tests

Two rows of `S3SignatureTest.aDamagedRequestChangesNothing`.
