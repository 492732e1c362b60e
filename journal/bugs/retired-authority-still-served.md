# Certificates of a retired authority were still served

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of credentials
- **Cases:** security/retired-certificate-admitted, security/bad-adopted-file-blocks-authority-change, leads/node-exits-on-disk-fault-with-bad-adopted-file

## How it showed

A connection whose handshake came before `retire`, and its Hello after, kept its rights. A cut-short `adopted-keys.secret` kept a node from taking up the new authority at all,
and made it exit at the next disk fault.

## Cause

Connections were swept once, when the authorities changed, and one entered the list only at its Hello. Three files were reloaded in one `try`. A node read its credentials anew each time that it reopened its data folder.

## Fix

`TlsAccess.admit` checks the authority after it has listed the connection. Each file is reloaded by itself. `AccessChoice` keeps the credentials for as long as the process lives.

## Tests

`TlsAccessTest.aRetiredAuthorityEndsEvenBesideABadFileAndAfterAHandshake` and `AccessChoiceTest`.

## Cost

One more signature check for each native connection.
