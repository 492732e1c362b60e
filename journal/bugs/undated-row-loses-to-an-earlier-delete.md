# A listing without times loses to a delete from while it ran

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the inputs of imports
- **Cases:** testing/cases/inputs/undated-row-loses-to-an-earlier-delete

## How it showed

A key was deleted and put again while a listing without times ran. After that listing, a log that ended between the two writes removed the live object's record, with exit 0. The log's later rows bring it back.

## Cause

An undated row gets the time at which its file was begun. The object may be later than that, but `Age` takes the time as exact.

## What remains

A record cannot say that its time is a lower bound. Treating such a file as one with no time would be safe, but would leave every change between the listing and its import unsettled. Listings with times are not affected.
