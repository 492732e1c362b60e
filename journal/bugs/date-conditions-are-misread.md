# S3's date conditions were misread or dropped

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the S3 port
- **Cases:** `http/date-conditions-are-misread-or-dropped`

## How it showed

A date with `+0200` or `PST` was read as GMT, so a changed object got 304. A copy whose date could not be read was made without its condition.

## Cause

Netty's parser is made for cookies, and skips the zone. Copies shared the rule by which a read ignores a malformed date.

## Fix

`Dates` reads HTTP's three forms strictly, and honours a numeric zone. A copy with any other date gets 400.

## Cost

A date in a loose form, or with the wrong weekday, now counts as malformed.

## Tests

`S3ConditionsTest.aDateIsReadInItsOwnZone` and `aCopyWithAnUnreadableDateIsRefused`.
