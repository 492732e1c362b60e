# A retry with its metadata in another order got 422

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the JSON port
- **Cases:** `http/retry-with-reordered-metadata-gets-422`

## How it showed

A put was sent again under its key, with the members of `userMetadata` in another order. It got 422 and the advice to use a new key, though the put had happened.

## Cause

The content's hash covered metadata and settings in the order in which they were sent.

## Fix

The port also sends the hash of the sorted content, if that differs. The leader keeps it in a second row, and accepts a retry that matches either hash.
Hashing only the sorted content was rejected: an identical retry through a node of 0.4.0 would then get 422 during an upgrade.

## Cost

A keyed JSON write is hashed twice on its forwarding node. If its names are not in order, it stores two rows on the voters in place of one.

## Tests

`RememberedAnswersTest.aRetryMayOrderItsMetadataAndSettingsAnotherWay`.
