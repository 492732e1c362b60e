# A node keeps the field names of refused JSON requests

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of access rules and tenants
- **Cases:** security/refused-json-field-names-fill-the-heap

## How it showed

A read-only tenant sent requests with long unknown field names, one at a time. Each got 400. A voter with 1 GiB exited after 1,024 of them, with nothing charged to its budget.

## Cause

Jackson keeps the names that it has parsed in a table of its factory, which is static. The table holds thousands of names, of up to 50,000 characters each.

## Fix

The table is turned off, in the node and in `import`. A shorter limit on names was rejected: it would only make the table smaller, and a bucket's settings may have 32 KiB of names and values.

## Cost

One new string for each field name of a JSON request. This was not timed.

## Tests

`JsonTest.noNameIsKeptFromOneBodyToTheNext`.
