# `import` guesses a file's time, end, padding and encoding

- **Kind:** lost data
- **State:** open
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
