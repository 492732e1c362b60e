# Filtered listings were garbled, or failed at some lengths

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the stores and of the Java client

## How it showed

A listing with a delimiter, a time and full records could not be parsed if its page had a common prefix. A filtered listing in the plain or packed form got `INTERNAL` if its entries ended within 16 bytes of a buffer's end.

## Cause

`FilteredListRead` had its own copy of `PageEncoder`. The copy wrote every prefix in the grouped form, and left out the slack that `EntryReader` needs. Its property test drew full records, but never a delimiter.

## Fix

The copy is deleted, and filtered pages go through `PageEncoder`. A listener's batched lists still copy rows inside its store, and share `EntryWriter` and `PageForms` with it.

## Cost

None.

## Tests

`ListingFormsTest` compares every mix of form, delimiter, filter and full records with a model, on voters and listeners, and then every page length. Lengths up to 300 did not show the second fault, and lengths up to 600 do.
