# `import` guesses a file's time, end, padding and encoding

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of imports
- **Cases:** transfer/as-of-is-ignored-beside-a-manifest, leads/import-takes-a-zeroed-gzip-tail-for-padding, transfer/padded-columns-become-part-of-the-keys, transfer/encoding-option-garbles-an-exports-keys

## How it showed

- `--as-of` was dropped beside a manifest, so a stale inventory revived a deleted key.
- A gzip member that read as zeros cost half the rows.
- Columns such as `a ; b ; c` stored keys with spaces around them.
- `--encoding windows-1252` garbled the keys of an export in the same command. Each of these imports exited with 0.

## Cause

- `Inventory.read` uses the given time only if the manifest has none.
- `StrictGzipStream` allows any number of trailing zeros.
- `CsvHeader.SEPARATORS` knows only two padded forms.
- `InputReader.read` applies one encoding to every file.

## Fix

Each named file is a `Source`, with its own time and encoding. All files are read before anything is stored, so a refusal changes nothing.

- A manifest has the earlier of its time and `--as-of`. If the later could win, a stale inventory could revive keys. A time that is not in milliseconds is refused.
- Zeros after a gzip file are refused, unless an MD5 or an export's last line shows it whole. A limit on their number would be a guess.
- `KeySpelling` refuses a padded key if its header or another field is padded too. Refusing every padded header was too much: `Bucket ,KEY` over clean rows is clear.
- Exports and inventories are always UTF-8. One of several files that is valid UTF-8 beyond ASCII is refused under another `--encoding`.

The same testing saw these once each:

| File | Now |
|---|---|
| `NULL`, `None` or `\N` as an etag, content type or location | A bad row |
| Totals named `Total geral`, `Итого`, `合計`, `Sum of size` or `a/ Total` | A bad row |
| Tabs without quoting, and a key that begins with a quote | Refused, unless the key needed its quotes |
| UTF-16 without a mark, or gzip named `.csv` | Refused with the cause |

## Tests

`ReadingTest`, from `aManifestHasTheEarlierOfItsTimeAndTheGivenOne` on, and its `zerosMayEndAGzipFileOnlyIfMoreShowsItWhole`. `paddedColumnsGiveTheSameKeysOrARefusal` tries 300 random layouts.

## Cost

A gzip file with harmless padding must be unpacked first. Under `--encoding`, each of several files is read twice, up to its first byte that is not UTF-8.

## Totals in any words

No list of labels is complete, so `LinesOfTotals` also adds up sizes. A CSV row with only a key and a size is a bad row if its size is the sum of the rows above it, or of those since the last total.
That takes two rows that have bytes if each has more fields, and otherwise ten. The cost is that a real object of just that size needs an etag.
The tests are `ReadingTest.aBareRowThatSumsFullerOnesIsALineOfTotals` and `aBareRowThatSumsManyIsALineOfTotals`.

## What remained in 0.5.0

A total in unknown words is still stored if it has a time or another field, if it is not such a sum, or if it follows fewer than ten rows of which one is as bare.
No rule can settle the last kind: the sizes 1, 2 and 3 under three names are as good a list of three objects. `aLineOfTotalsInAnyWordsIsNotStored` was expected to fail.

## The fix in 0.6.0

A CSV row without an etag is bad unless the user gives `--without-etags`, under which the rules above still apply. `ReadingTest.aLineOfTotalsInAnyWordsIsNotStored` is the test.
