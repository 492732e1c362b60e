# An image of a sole voter served beside the cluster that grew from it

- **Kind:** lost data
- **State:** assumed
- **Found by:** the project's own notes, and shown by independent model-run testing of the known bugs
- **Cases:** known/restored-founder-forks-log, known/removed-founder-serves-second-cluster

## How it showed

A cluster grew from one voter. The founder's machine was restored from an earlier image, with its `node.json`, while it was cut off or after it had been removed. It elected itself,
missed acknowledged keys, and acknowledged writes that the cluster never had.

## Cause

The image is the sole voter after a power cut: the same disk, configuration, watermark, memory and silence. That voter must serve, so the image does.

## Fix

No rule in the image can tell the two apart, unless every sole voter waits for an operator after each reboot. So the cost falls on the rare step: a sole voter refuses to add another until the
operator vouches that no such image will be started (`--no-old-images`), and the refusal names the safe alternative, a restore into a new cluster. A data folder that is restored without its configuration
is refused, by `votersAdded` and by the watermark.

A client or listener that knows of a later voter does have evidence. The number of the newest committed promotion never falls, so nodes now name theirs in optional fields, and a lower one is passed over.
`GrowthFence` does that for a listener. A client judges directories in `Topology`, and greetings in `Link`, since the image may be at the address of the leader that it already knows.
A number in each request was rejected, because older nodes refuse unknown fields there.

## Tests

`OldFolderTest.aClientAndAListenerThatKnowOfALaterVoterDoNotFollowTheFoundersImage`, `RestoredClusterTest` and
`VoterChangesTest.aSoleVoterTakesASecondOnlyOnceItsOldImagesAreVouchedFor`. Both cases now end at that refusal, so `FoundersImageTest` plays them in the simulator, with the founder cut off and with it removed.
The controls, which keep the current configuration, pass. The whole image is expected to fail, and only by a violation from the checkers.

## Cost

A client that has seen a promotion must be restarted if the voters go back past it on purpose. Answers to checks carry three more bytes.
Scripts that grow a cluster from one voter need the flag. Release 0.2.0 refuses a request that has it, and as leader does not ask for it.

## What remains

The fork still happens if the operator vouches wrongly, or if the cluster grew under 0.2.0. So does its like with a larger earlier membership, all of it on whole images and some of it removed.
A client or listener that never heard of a later voter follows the image, even if its seeds are correct. So does any client if the image runs 0.4.0 or earlier, which names no number.
