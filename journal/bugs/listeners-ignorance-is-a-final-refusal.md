# A listener that lacks a key or a name gives a valid read a final refusal

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the proxy and the HTTP ports
- **Cases:** none

## How it showed

While `adopted-keys.secret` was copied from node to node, 19 listings of 20 ended with 403 at a later page. A listener that had missed the certificate with the jobs' host name gave 400 to half of all reads.

## Cause

`ProxiedRead` passed on a node's own refusal whenever the store could not take over. It did not ask whether the request was wrong, or only this node's knowledge.

## Fix

A refusal says whether it rests on the node's own keys, names or clock. Such a refusal of a read never reaches the job: a HEAD or a first page goes to the store, and a later page gets 503, so the proxy asks other listeners.
A revoked key and a wrong signature keep their 403. A JSON call gets 503 for an unknown host. It keeps its 403 for an unknown key, which tells the job at once to use S3.

## Tests and cost

`ProxiedReadTest.aLaterPageIsRefusedForGoodOnlyIfItIsWrong` and `aNodeThatLacksTheJobsHostNameLeavesItsReadsToOthers`.
A later page with a key that no listener will ever know gets 503, where it got 403. The message names the cause.
