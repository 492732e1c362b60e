# A node took another cluster's list of revocations

- **Kind:** security
- **State:** narrowed
- **Found by:** a model-labelled review of the code

## How it showed

In a test, two clusters had one company authority, as an old cluster and its restored successor might. A node accepted the other cluster's list. That list revoked
`adopted-0`, which is also the id of the node's own adopted keys. A node that holds such a list also refuses its own cluster's next list, which lacks those ids.

## Cause

A list was trusted by its signature alone. Key ids are random, but every cluster counts its sets of adopted keys from 0.

## Fix

Each revocation signs the line `cluster:ID` into the list. Nodes and the authority refuse a list that names another cluster, whether it comes from a file or a peer.

A second version of the file was rejected, since nodes and clients of 0.3.0 would then miss revocations. So was leaving the line out of the list's length. Release 0.3.0 counts it
as a key id, so an old voter that lacked the newest revocation would have seemed to have stored it.

## Tests

`AuthorityChangeTest.aListOfAnotherClusterUnderTheSameAuthorityIsRefused`.

## Cost

The log holds the line as one more revoked id.

## Certificates

Nodes refused another cluster's certificate, but clients believed the cluster that a node's greeting named. A voter of another cluster under the same authority could so acknowledge their writes.
A client now checks the certificate's cluster before it reads the greeting (`RevokedNodeTest.noClientBelievesAVoterOfAnotherClusterUnderTheSameAuthority`). So no list passes between clusters over the network either.

## What remains

A cluster that 0.6.0's `init` made [knows that by its id](secret-names-no-cluster.md#a-new-cluster), and refuses a list that names none (`CredentialsTest.aNewClusterTakesNoListThatNamesNoClusterThoughItsSignerIsTrusted`).
In an older cluster, a list from before 0.4.0 must still open. If another cluster's is copied into a folder, its signature and form are those of this cluster's own.
`AuthorityChangeTest.anotherClustersListFromBeforeListsNamedTheirClusterIsRefused` is expected to fail. Whoever has a shared authority's key can also sign for any cluster, so the manual still asks for an intermediate for each.
