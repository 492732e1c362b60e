# Multipart uploads outside the leader

**Problem.** An open upload holds bytes and is no object, and an object's parts lie apart from its record. Every tool assumed that bytes belong to objects, and that a record is whole.

## How Ledgerview learns of open uploads

Only the last option was built.

| Option | |
|---|---|
| A second scan, of the uploads' rows | A tenant's mirror may not read such rows, level 2 refuses the request, and every stored position would need one more range |
| A pin at the end of the build | The build holds no pin on purpose, and a pin's rows cannot be resumed |
| **Each page of objects also gives the uploads of its keys** | Chosen. The copier's rule for covered keys holds as it is, and so do `verify` and stored positions |

Only `bucket_usage` counts them. An upload could have counted as one object there, which would have changed no other code. But the count would then have differed from `stat-bucket` and from a listing.
So a row can now have bytes and no objects. Five places had taken "no objects" for "empty": the SQL that deletes a row, the check for impossible rows, two tests in the meter's accounts, and the verifier of periods.
The cost is one more `DELETE`, which finds nothing, for each row of a batch that only shrinks. It was not measured.

Reading found two faults before any test. A build that defers its changes combines them by key, so a step of freeing parts would have turned the put of that key into a delete.
And `compare` would have taken an upload's change as the excuse for a wrong record.

## Exports and imports

An object's line lists its parts, so the import's rules for one key hold unchanged, and one put stores it all. Parts are stored by upload and exported by key, so they wait in a file, with 16 bytes of heap for each upload.
A tenant gets no such rows, and reads each object's parts afterwards. That export fails if such an object was replaced or deleted meanwhile.

We had thought 1 MiB far above any row. Ten thousand ordinary parts exceed it, so a row of an export may now have 20 MiB.

Three things were left. An export has no open uploads. `load` refuses objects with parts, since each node would need to draw the same ids in parallel. `compare` and `import` compared a stored object's count of parts, and not each part, until [they were made to read them](bugs/import-takes-times-for-order.md).

## Times

One run, on four cores of a busy machine that also ran three voters, a listener and a mirror. Calls are medians of 5 to 100 from Python. The large completion and the commands ran once.

| | Small | Large |
|---|---|---|
| JSON `begin-upload`; `put-part`, beside 2.5 ms for a put that was warm | 5.0 ms; 4.2 ms | 10,000 parts from 16 threads: 7.3 s |
| JSON `complete-upload`: 1 part; 10,000 | 4.5 ms | 45 ms |
| JSON `list-parts` of the last byte: 1 part; 10,000 | 1.4 ms | 5.8 ms |
| 100 uploads: JSON; S3 with boto3 | 1.6 ms | 9.2 ms |
| S3 ListParts with boto3: 1 part; 1,000 | 2.4 ms | 57 ms |
| S3 HeadObject of part 1; of part 10,000 | 3.2 ms | 38 ms, and 14.5 ms after the change below |
| `upload parts`: 1; 10,000 | 0.82 s | 1.0 s |

The widest gap was `partNumber`. Downloaders ask for each number from 1 to the count, so it means a place, and finding it took ten pages. One call now shows that no number was skipped, and a second finds the part.
The second run was otherwise slower: part 1 took 5.2 ms in it. The node still adds up the offsets at each call.
