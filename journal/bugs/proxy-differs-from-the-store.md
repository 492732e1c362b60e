# Some answers through the proxy are not the store's

- **Kind:** wrong answer
- **State:** fixed, for a store that keeps the contract
- **Found by:** model-run testing and reading of the proxy
- **Cases:** testing/cases/proxy/unrecorded-class-is-listed-as-standard

## How it showed

- A listener's HeadBucket said `us-east-1` where the store names no region, and its listings named one owner for everything.
- A listing says `STANDARD` for a class that was never recorded.
- Paging by `start-after` can change sides. That is wrong only if Quarry does not list in byte order. SeaweedFS lists `a/x` before `a-b`, so a listener's second page skipped `a-b`.

## Cause

A listener gives defaults for what it does not know. A `start-after` does not say which side served the last page.

## Fix

The proxy sends HeadBucket, and listings that ask for owners, to Quarry. It removes the region from listeners' other replies.

## Cost

Quarry serves those requests.

## Classes and `start-after`

These two needed a second index. A store that [answers from the records](../the-record-is-the-commit.md) has their classes and their order, and any other store fails the proof of the mark.
`ProxiedListingsTest.aClassIsListedAsTheStoreHasIt` and `pagingByStartAfterGivesEachKeyOnceThoughItChangesSides` pass on the example store. A mark that was never proved still has both faults. These attempts came before:

**Classes.** A put or an import with no class stores the same bytes as one with `STANDARD`, in every release. Storing them differently needs a format level, and would not mend old records.

| Attempt | Result |
|---|---|
| Leave a first page to Quarry if it has a `STANDARD` record without attributes | The case passed, but listeners still answered for rows that were imported with no class, which are the usual cause |
| Do so for every `STANDARD` record ([the patch](../unknown-class-goes-to-quarry.patch)) | The case passed. Listeners gave none of the 28 pages in `aListenersTokenIsKnownWhateverNameItHolds`, and `listenersGetHeadsAndListingsAndNothingElse` failed. A later page still says `STANDARD`, since Quarry cannot take its token |

The second withdraws the promise that listeners serve listings, and still does not end the bug, so it was left out. Excepting records with `:headers=whole` would still send every imported bucket's listings to Quarry.
Leaving the element out was not tried: it would change every right answer, and programs index it.

`compare` finds these records if the inventory has classes. A third attempt had it count a `STANDARD` record as undecided if its row has no class, and was left out too.
Inventories with classes still passed. But the steps in the manual of 0.4.0 need no classes, and could then never finish: a sound bucket of 100,500 keys had all of them undecided, and 2 of the 14 tests of `CompareTest` failed.
Nor does it end the bug, since a put without a class may follow the comparison.

**`start-after`.** The proxy gets the same request whichever side gave the page before, and a first page does not say how the job will go on. So while either side may give a first page, no rule for the later ones
keeps them on its side. Only a store that lists in byte order, as S3 does, or sending every listing to one side, avoids it.

## Tests

`ProxyTest.listenersGetHeadsAndListingsAndNothingElse`. Its loads and waits used HeadBucket to reach a listener, and now use HeadObject with the same limits.
An independent model-run reading found it as strict as before.
