# `import` refuses a gzip file that is padded with zeros

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of import and export
- **Cases:** import5/padded-gzip-refused

## How it showed

A whole file with zeros after it, which `gzip -t` and 0.2.0 accept, was called damaged or cut short.

## Cause

The check for a damaged later member required the last member to end the file.

## Fix

`StrictGzipStream` reads the rest of the file, and fails only if it has a byte that is not zero.

## Tests

`ReadingTest.zerosMayEndAGzipFileOnlyIfMoreShowsItWhole`.

## Cost

A file whose last members were wholly overwritten with zeros looks padded, as it does to `gzip`. An export's last line, and an inventory's MD5, still catch that.
A file with neither is [now refused again](import-guesses-facts-about-files.md).
