openapi: 3.1.0
info:
  title: quarry-meta JSON API
  version: 0.7.0
  description: >-
    Every node answers these operations on its HTTP port. json-api.md explains them. A request with an
    unknown field is refused. Later releases may add fields to replies.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:7101
security:
  - token: []
  - {}
paths:
  /v1/create-bucket:
    post:
      operationId: createBucket
      tags: [writes]
      summary: Make a bucket
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Write"
                - $ref: "#/components/schemas/BucketSettings"
            example: {bucket: example-logs, owner: acme, quotaBytes: 1000000, quotaObjects: 100, settings: {policy: e30=}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/put:
    post:
      operationId: put
      tags: [writes]
      summary: Store a record
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ObjectWrite"
                - $ref: "#/components/schemas/Put"
            example:
              {bucket: example-logs, key: d=1/part-0, size: 2, etag: 9e107d9d, ifAbsent: true, location: YmxvYi0x,
               contentType: text/plain, userMetadata: {job: nightly}, body: aGk=}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Error"}
  /v1/patch:
    post:
      operationId: patch
      tags: [writes]
      summary: Replace a record's attributes, and keep its time
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Write"
                - $ref: "#/components/schemas/Patch"
            example: {bucket: example-logs, key: d=1/part-0, attributes: dGFncw==}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Error"}
  /v1/batch:
    post:
      operationId: batch
      tags: [writes]
      summary: Make up to 1,000 changes to distinct keys, all or none
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ObjectWrite"
              required: [ops]
              properties:
                ops: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/BatchOp"}}
            example:
              bucket: example-logs
              returnPrevious: true
              ops: [{op: put, key: _SUCCESS, size: 0, etag: d41d8cd9}, {op: rename, key: d=1/part-0, to: d=1/part-1},
                    {op: delete, key: _temporary}, {op: check, bucket: example-logs, key: _LOCK, ifAbsent: true}]
      responses:
        "200": {$ref: "#/components/responses/BatchWritten"}
        default: {$ref: "#/components/responses/Error"}
  /v1/stat:
    post:
      operationId: stat
      tags: [reads]
      summary: Read one key's record
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [bucket, key]
              properties:
                bucket: {type: string}
                key: {$ref: "#/components/schemas/Key"}
                versionId: {$ref: "#/components/schemas/VersionId"}
            example: {bucket: example-logs, key: d=1/part-1}
      responses:
        "200": {$ref: "#/components/responses/Stat"}
        default: {$ref: "#/components/responses/Error"}
  /v1/stat-many:
    post:
      operationId: statMany
      tags: [reads]
      summary: Read up to 1,000 records at one index
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [bucket, keys]
              properties:
                bucket: {type: string}
                keys: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Key"}}
            example: {bucket: example-logs, keys: [d=1/part-0, d=1/part-1]}
      responses:
        "200": {$ref: "#/components/responses/StatMany"}
        default: {$ref: "#/components/responses/Error"}
  /v1/list:
    post:
      operationId: list
      tags: [reads]
      summary: List a page of keys, as ListObjectsV2 does
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [bucket]
              properties:
                bucket: {type: string}
                prefix: {type: string}
                delimiter: {type: string}
                startAfter: {type: string}
                maxKeys: {$ref: "#/components/schemas/Count"}
                continuationToken: {type: string}
                pin: {$ref: "#/components/schemas/Id"}
                fullRecords: {type: boolean}
                knownKinds: {type: array, items: {type: string}, description: Full records of a versioned bucket under a pin need old-version}
                glob: {type: string, minLength: 1}
                modifiedSinceMs: {$ref: "#/components/schemas/Count"}
                from: {$ref: "#/components/schemas/Bytes"}
                to: {$ref: "#/components/schemas/Bytes"}
            example: {bucket: example-logs, delimiter: /, maxKeys: 1}
      responses:
        "200": {$ref: "#/components/responses/ObjectPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/list-versions:
    post:
      operationId: listVersions
      tags: [reads]
      summary: List a page of versions and delete markers, by key and then newest first
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [bucket]
              properties:
                bucket: {type: string}
                prefix: {type: string}
                delimiter: {type: string}
                startAfter: {type: string}
                afterVersionId: {$ref: "#/components/schemas/VersionId"}
                maxKeys: {$ref: "#/components/schemas/Count"}
                continuationToken: {type: string}
                pin: {$ref: "#/components/schemas/Id"}
                fullRecords: {type: boolean}
            example: {bucket: example-logs, delimiter: /, maxKeys: 1}
      responses:
        "200": {$ref: "#/components/responses/VersionPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/summarize:
    post:
      operationId: summarize
      tags: [reads]
      summary: Add up a stretch of the objects under a prefix
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [bucket]
              properties:
                bucket: {type: string}
                prefix: {type: string}
                continuationToken: {type: string}
                pin: {$ref: "#/components/schemas/Id"}
                from: {$ref: "#/components/schemas/Bytes"}
                to: {$ref: "#/components/schemas/Bytes"}
            example: {bucket: example-logs}
      responses:
        "200": {$ref: "#/components/responses/SummaryPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/stat-bucket:
    post:
      operationId: statBucket
      tags: [reads]
      summary: Describe a bucket
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [bucket]
              properties:
                bucket: {type: string}
            example: {bucket: example-logs}
      responses:
        "200": {$ref: "#/components/responses/Bucket"}
        default: {$ref: "#/components/responses/Error"}
  /v1/list-buckets:
    post:
      operationId: listBuckets
      tags: [reads]
      summary: List a page of buckets
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              properties:
                prefix: {type: string}
                startAfter: {type: string}
                maxBuckets: {$ref: "#/components/schemas/Count"}
                pin: {$ref: "#/components/schemas/Id"}
                details: {type: boolean}
            example: {prefix: example-, details: true}
      responses:
        "200": {$ref: "#/components/responses/BucketPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/read-index:
    post:
      operationId: readIndex
      tags: [reads]
      summary: Find the index that a read would reflect
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
            example: {}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/birth-token:
    post:
      operationId: birthToken
      tags: [reads]
      summary: Get a token with which a put or a part calls its location new
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
            example: {}
      responses:
        "200": {$ref: "#/components/responses/BirthToken"}
        default: {$ref: "#/components/responses/Error"}
  /v1/open-pin:
    post:
      operationId: openPin
      tags: [reads]
      summary: Hold this node's state at one index
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              properties:
                leaseMs: {$ref: "#/components/schemas/Count"}
                ranges: {$ref: "#/components/schemas/Count"}
                bucket: {type: string}
                prefix: {type: string}
                objectModel: {type: boolean}
            example: {ranges: 4}
      responses:
        "200": {$ref: "#/components/responses/Pin"}
        default: {$ref: "#/components/responses/Error"}
  /v1/scan:
    post:
      operationId: scan
      tags: [reads]
      summary: Read a page of all buckets' objects
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [pin]
              properties:
                pin: {$ref: "#/components/schemas/Id"}
                from: {$ref: "#/components/schemas/Bytes"}
                to: {$ref: "#/components/schemas/Bytes"}
                maxBytes: {$ref: "#/components/schemas/Count"}
                fullRecords: {type: boolean}
                knownKinds: {type: array, items: {type: string}, description: Full records of a versioned bucket need old-version}
            example: {pin: "3f9a6c1d2e4b8a70", fullRecords: true}
      responses:
        "200": {$ref: "#/components/responses/ScanPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/close-pin:
    post:
      operationId: closePin
      tags: [reads]
      summary: Release a pin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [pin]
              properties:
                pin: {$ref: "#/components/schemas/Id"}
            example: {pin: "3f9a6c1d2e4b8a70"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/copy:
    post:
      operationId: copy
      tags: [writes]
      summary: Copy a record, sharing its blobs
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ObjectWrite"
                - $ref: "#/components/schemas/Copy"
            example: {bucket: example-logs, key: _SUCCESS, toBucket: example-logs, to: d=1/part-1, storageClass: GLACIER}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rename:
    post:
      operationId: rename
      tags: [writes]
      summary: Move a record to another key
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ObjectWrite"
                - $ref: "#/components/schemas/Rename"
            example: {bucket: example-logs, key: d=1/part-1, to: _SUCCESS, returnPrevious: true}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Error"}
  /v1/delete:
    post:
      operationId: delete
      tags: [writes]
      summary: Delete a record
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ObjectWrite"
                - $ref: "#/components/schemas/Delete"
            example: {bucket: example-logs, key: _SUCCESS}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Error"}
  /v1/update-bucket:
    post:
      operationId: updateBucket
      tags: [writes]
      summary: Change a bucket's settings
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Write"
                - $ref: "#/components/schemas/BucketSettings"
              properties:
                ifId: {$ref: "#/components/schemas/Count"}
            example: {bucket: example-logs, complete: false, quotaObjects: -1}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/delete-bucket:
    post:
      operationId: deleteBucket
      tags: [writes]
      summary: Remove an empty bucket
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Write"
            example: {bucket: example-logs}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    post:
      operationId: changes
      tags: [reads]
      summary: Read the changes after a cursor or an index, or from a time
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Freshness"
              properties:
                cursor: {type: string}
                afterIndex: {$ref: "#/components/schemas/Count"}
                trustIndex: {type: boolean}
                maxBytes: {$ref: "#/components/schemas/Count"}
                waitMs: {$ref: "#/components/schemas/Count"}
                sinceMs: {$ref: "#/components/schemas/Count"}
                bucket: {type: string}
                prefix: {type: string}
                objectModel: {type: boolean}
                knownKinds: {type: array, items: {type: string}, description: The stream ends before any other kind}
            example: {afterIndex: 0, objectModel: true}
      responses:
        "200": {$ref: "#/components/responses/ChangePage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/begin-upload:
    post:
      operationId: beginUpload
      tags: [uploads]
      summary: Begin a multipart upload
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Write"
              required: [key]
              properties:
                key: {$ref: "#/components/schemas/Key"}
                storageClass: {type: string}
                contentType: {type: string}
                userMetadata: {type: object, additionalProperties: {type: string}}
                attributes: {$ref: "#/components/schemas/Bytes"}
            example: {bucket: example-logs, key: big, contentType: video/mp4}
      responses:
        "200": {$ref: "#/components/responses/Begun"}
        default: {$ref: "#/components/responses/Error"}
  /v1/put-part:
    post:
      operationId: putPart
      tags: [uploads]
      summary: Record a part, in place of any with its number
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Write"
                - $ref: "#/components/schemas/UploadName"
              required: [partNumber, size, etag]
              properties:
                partNumber: {$ref: "#/components/schemas/Count"}
                size: {$ref: "#/components/schemas/Count"}
                etag: {type: string}
                location: {$ref: "#/components/schemas/Bytes"}
                birthToken: {type: string, description: Calls the location new}
            example: {bucket: example-logs, key: big, uploadId: "7", partNumber: 1, size: 5242880, etag: 9e107d9d, location: YQ==}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Error"}
  /v1/list-uploads:
    post:
      operationId: listUploads
      tags: [uploads]
      summary: List open uploads, by key and then oldest first
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [bucket]
              properties:
                bucket: {type: string}
                prefix: {type: string}
                maxUploads: {$ref: "#/components/schemas/Count"}
                continuationToken: {type: string}
                pin: {$ref: "#/components/schemas/Id"}
            example: {bucket: example-logs, prefix: b}
      responses:
        "200": {$ref: "#/components/responses/UploadPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/list-parts:
    post:
      operationId: listParts
      tags: [uploads]
      summary: List the parts of an open upload, or without uploadId those of the key's object
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Read"
              required: [bucket, key]
              properties:
                bucket: {type: string}
                key: {$ref: "#/components/schemas/Key"}
                uploadId: {type: string}
                versionId: {$ref: "#/components/schemas/VersionId"}
                fromByte: {$ref: "#/components/schemas/Count"}
                toByte: {$ref: "#/components/schemas/Count"}
                maxParts: {$ref: "#/components/schemas/Count"}
                continuationToken: {type: string}
                pin: {$ref: "#/components/schemas/Id"}
            example: {bucket: example-logs, key: big, uploadId: "7"}
      responses:
        "200": {$ref: "#/components/responses/PartPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/complete-upload:
    post:
      operationId: completeUpload
      tags: [uploads]
      summary: Make an object of some of the parts
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Write"
                - $ref: "#/components/schemas/UploadName"
              required: [etag, parts]
              properties:
                etag: {type: string}
                parts: {type: array, items: {$ref: "#/components/schemas/NamedPart"}}
                ifAbsent: {type: boolean}
                ifExists: {type: boolean}
                ifMatch: {type: string}
                ifVersion: {$ref: "#/components/schemas/Count"}
            example: {bucket: example-logs, key: big, uploadId: "7", etag: 5d41402a-1, parts: [{partNumber: 1, etag: 9e107d9d}]}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Error"}
  /v1/abort-upload:
    post:
      operationId: abortUpload
      tags: [uploads]
      summary: End an upload, and remove its parts
      parameters:
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Write"
                - $ref: "#/components/schemas/UploadName"
            example: {bucket: example-logs, key: big, uploadId: "7"}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Error"}
  /v1/add-voter:
    post:
      operationId: addVoter
      tags: [administration]
      summary: Add a running, empty voter
      parameters:
        - $ref: "#/components/parameters/RequiredDeadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Any"
              required: [id, address]
              properties:
                id: {type: string}
                address: {type: string}
                noOldImages: {type: boolean}
            example: {id: voter-6, address: "127.0.0.1:7130"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/remove-voter:
    post:
      operationId: removeVoter
      tags: [administration]
      summary: Remove a voter
      parameters:
        - $ref: "#/components/parameters/RequiredDeadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Any"
              required: [id]
              properties:
                id: {type: string}
            example: {id: voter-6}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/transfer-leader:
    post:
      operationId: transferLeader
      tags: [administration]
      summary: Begin a handover to a voter, or to the best follower
      parameters:
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Any"
              properties:
                id: {type: string}
            example: {id: voter-2}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/add-storage-class:
    post:
      operationId: addStorageClass
      tags: [administration]
      summary: Let puts name a storage class
      parameters:
        - $ref: "#/components/parameters/RequiredDeadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Any"
              required: [name]
              properties:
                name: {type: string}
            example: {name: TAPE}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/remove-storage-class:
    post:
      operationId: removeStorageClass
      tags: [administration]
      summary: Refuse later puts that name a storage class
      parameters:
        - $ref: "#/components/parameters/RequiredDeadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Any"
              required: [name]
              properties:
                name: {type: string}
            example: {name: TAPE}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/reset-time:
    post:
      operationId: resetTime
      tags: [administration]
      summary: Set the log's time to the voters' clocks
      parameters:
        - $ref: "#/components/parameters/RequiredDeadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Any"
              properties:
                wereRight: {type: boolean}
            example: {}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: status
      tags: [monitoring]
      summary: Describe this node. It needs no leader
      parameters:
        - {name: tree, in: query, description: Also list the listeners, schema: {const: true}}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A local cluster needs none}
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Attempts with the same key take effect once, for at least 15 minutes, or for good if it begins with a birth token and a colon
      schema: {type: string, minLength: 1, maxLength: 255}
    Deadline:
      name: x-quarry-deadline
      in: header
      description: The request is not decided after this time, in milliseconds since 1970
      schema: {$ref: "#/components/schemas/Count"}
    RequiredDeadline:
      name: x-quarry-deadline
      in: header
      required: true
      description: As for a write, but required
      schema: {$ref: "#/components/schemas/Count"}
  responses:
    Error:
      description: Status 503 means that this attempt had no effect, and 504 that a write may have happened
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string}
              message: {type: string}
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
    Done:
      description: The index that a read reflects, or at which a write took effect
      content:
        application/json:
          schema:
            type: object
            required: [index]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
    BirthToken:
      description: The token, which lasts at least 14 minutes
      content:
        application/json:
          schema:
            type: object
            required: [index, birthToken]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              birthToken: {type: string}
    Written:
      description: The stored version and time, and on request the record that was displaced
      content:
        application/json:
          schema:
            type: object
            required: [index]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              version: {$ref: "#/components/schemas/Count"}
              modifiedMs: {$ref: "#/components/schemas/Count"}
              versionId: {$ref: "#/components/schemas/VersionId"}
              isDeleteMarker: {type: boolean}
              previous: {$ref: "#/components/schemas/Record"}
              previousGone: {type: boolean}
    Begun:
      description: The new upload
      content:
        application/json:
          schema:
            type: object
            required: [index, uploadId]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              uploadId: {type: string}
    UploadPage:
      description: A page. An upload's size is that of its parts
      content:
        application/json:
          schema:
            type: object
            required: [index, uploads]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              uploads: {type: array, items: {$ref: "#/components/schemas/Record"}}
              continuationToken: {type: string}
    PartPage:
      description: A page, with the object or the upload that has these parts
      content:
        application/json:
          schema:
            type: object
            required: [index, parts]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              object: {$ref: "#/components/schemas/Record"}
              upload: {$ref: "#/components/schemas/Record"}
              parts: {type: array, items: {$ref: "#/components/schemas/Part"}}
              continuationToken: {type: string}
    BatchWritten:
      description: As for one write, with a displaced record or null for each operation
      content:
        application/json:
          schema:
            type: object
            required: [index]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              version: {$ref: "#/components/schemas/Count"}
              modifiedMs: {$ref: "#/components/schemas/Count"}
              versionId: {$ref: "#/components/schemas/VersionId"}
              previous: {$ref: "#/components/schemas/RecordsOrNulls"}
              previousGone: {type: boolean}
    Stat:
      description: The record
      content:
        application/json:
          schema:
            type: object
            required: [index, object]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              object: {$ref: "#/components/schemas/Record"}
    StatMany:
      description: A record for each key, or null if it is missing
      content:
        application/json:
          schema:
            type: object
            required: [index, objects]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              objects: {$ref: "#/components/schemas/RecordsOrNulls"}
    ObjectPage:
      description: A page, with a token while more remain
      content:
        application/json:
          schema:
            type: object
            required: [index, objects, prefixes]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              objects: {type: array, items: {$ref: "#/components/schemas/Record"}}
              prefixes: {type: array, items: {type: string}}
              continuationToken: {type: string}
    VersionPage:
      description: A page, with a token while more remain
      content:
        application/json:
          schema:
            type: object
            required: [index, versions, prefixes]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              versions: {type: array, items: {$ref: "#/components/schemas/Record"}}
              prefixes: {type: array, items: {type: string}}
              continuationToken: {type: string}
    Bucket:
      description: The bucket
      content:
        application/json:
          schema:
            type: object
            required: [index, name, createdMs]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              name: {type: string}
              createdMs: {$ref: "#/components/schemas/Count"}
              complete: {type: boolean}
              proved: {type: boolean}
              id: {$ref: "#/components/schemas/Count"}
              objects: {$ref: "#/components/schemas/Count"}
              bytes: {$ref: "#/components/schemas/Total"}
              owner: {type: string}
              quotaBytes: {$ref: "#/components/schemas/Count"}
              quotaObjects: {$ref: "#/components/schemas/Count"}
              countBlobs: {type: boolean}
              versioning: {$ref: "#/components/schemas/Versioning"}
              objectModel: {type: boolean}
              settings: {type: object, additionalProperties: {$ref: "#/components/schemas/Bytes"}}
    BucketPage:
      description: A page. If it is truncated, go on with the last name as startAfter
      content:
        application/json:
          schema:
            type: object
            required: [index, buckets, truncated]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              buckets: {type: array, items: {$ref: "#/components/schemas/ListedBucket"}}
              truncated: {type: boolean}
    Pin:
      description: The pin, where to split a scan, and the cursor for the changes after it
      content:
        application/json:
          schema:
            type: object
            required: [index, pin, splits, cursor]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              pin: {$ref: "#/components/schemas/Id"}
              splits: {type: array, items: {$ref: "#/components/schemas/Bytes"}}
              from: {$ref: "#/components/schemas/Bytes"}
              to: {$ref: "#/components/schemas/Bytes"}
              estimatedObjects: {$ref: "#/components/schemas/Count"}
              cursor: {type: string}
              clusterId: {type: string}
              historyId: {$ref: "#/components/schemas/Id"}
    SummaryPage:
      description: The totals of one stretch, with a token while more remain
      content:
        application/json:
          schema:
            type: object
            required: [index, objects, bytes, folders, markers, markerBytes]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              objects: {$ref: "#/components/schemas/Count"}
              bytes: {type: integer, minimum: 0}
              folders: {$ref: "#/components/schemas/Count"}
              markers: {$ref: "#/components/schemas/Count"}
              markerBytes: {type: integer, minimum: 0}
              continuationToken: {type: string}
    ScanPage:
      description: A page, with the next position while more remain
      content:
        application/json:
          schema:
            type: object
            required: [index, buckets]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              session: {$ref: "#/components/schemas/Token"}
              buckets: {type: array, items: {$ref: "#/components/schemas/ScannedBucket"}}
              next: {$ref: "#/components/schemas/Bytes"}
    ChangePage:
      description: Whole entries in order, and the cursor after them
      content:
        application/json:
          schema:
            type: object
            required: [index, entries, lastIndex, cursor]
            properties:
              index: {$ref: "#/components/schemas/Count"}
              entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
              lastIndex: {$ref: "#/components/schemas/Count"}
              cursor: {type: string}
              clusterId: {type: string}
              historyId: {$ref: "#/components/schemas/Id"}
    Status:
      description: The monitoring page of the manual has the other fields
      content:
        application/json:
          schema:
            type: object
            additionalProperties: true
            required: [id, role, appliedIndex, ready]
            properties:
              id: {type: string}
              role: {enum: [leader, follower, candidate, listener]}
              clusterId: {type: string}
              appliedIndex: {$ref: "#/components/schemas/Count"}
              ready: {type: boolean}
              problem: {type: string}
              parent: {type: string}
  schemas:
    Count: {type: integer, format: int64, minimum: 0}
    Bytes: {type: string, contentEncoding: base64}
    Id: {type: string, pattern: "^[0-9a-fA-F]{16}$"}
    Key: {type: string, minLength: 1, description: "Up to 1,024 bytes of UTF-8"}
    VersionId: {type: string, description: 'What a write or list-versions gave, or "null"'}
    Versioning: {enum: [enabled, suspended]}
    Any:
      type: object
      properties:
        clusterId: {type: string}
        historyId: {$ref: "#/components/schemas/Id"}
    Token: {type: string, description: "A session's token, from its last reply. An empty token begins a session"}
    Read:
      type: object
      allOf: [{$ref: "#/components/schemas/Freshness"}]
      properties:
        session: {$ref: "#/components/schemas/Token"}
    Freshness:
      type: object
      allOf: [{$ref: "#/components/schemas/Any"}]
      properties:
        minIndex: {$ref: "#/components/schemas/Count"}
        maxStalenessMs: {$ref: "#/components/schemas/Count"}
    Write:
      type: object
      allOf: [{$ref: "#/components/schemas/Any"}]
      required: [bucket]
      properties:
        bucket: {type: string}
        session: {$ref: "#/components/schemas/Token"}
    ObjectWrite:
      type: object
      allOf: [{$ref: "#/components/schemas/Write"}]
      properties:
        returnPrevious: {type: boolean}
        objectModel: {type: boolean, description: The caller knows that records may have parts and share blobs}
        knownKinds: {type: array, items: {type: string}, description: In a versioned bucket returnPrevious needs old-version}
    Put:
      type: object
      required: [key, size, etag]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        size: {$ref: "#/components/schemas/Count"}
        etag: {type: string}
        storageClass: {type: string}
        modifiedMs: {$ref: "#/components/schemas/Count"}
        location: {$ref: "#/components/schemas/Bytes"}
        contentType: {type: string}
        userMetadata: {type: object, additionalProperties: {type: string}}
        attributes: {$ref: "#/components/schemas/Bytes"}
        body: {$ref: "#/components/schemas/Bytes"}
        birthToken: {type: string, description: Calls the location new}
        uploadId: {type: string, description: "That of the key's object, whose parts it then keeps"}
        ifAbsent: {type: boolean}
        ifExists: {type: boolean}
        ifMatch: {type: string}
        ifVersion: {$ref: "#/components/schemas/Count"}
    Delete:
      type: object
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        ifExists: {type: boolean}
        ifMatch: {type: string}
        ifVersion: {$ref: "#/components/schemas/Count"}
        versionId: {$ref: "#/components/schemas/VersionId"}
    Rename:
      type: object
      required: [key, to]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        to: {$ref: "#/components/schemas/Key"}
        ifAbsent: {type: boolean}
        ifMatch: {type: string}
        ifVersion: {$ref: "#/components/schemas/Count"}
        ifTargetMatch: {type: string}
        ifTargetVersion: {$ref: "#/components/schemas/Count"}
        keepModified: {type: boolean}
    Copy:
      type: object
      description: The copy gets neither contentType nor userMetadata from the source if either is given
      required: [key, to]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        toBucket: {type: string}
        to: {$ref: "#/components/schemas/Key"}
        ifAbsent: {type: boolean}
        ifMatch: {type: string}
        ifVersion: {$ref: "#/components/schemas/Count"}
        ifTargetMatch: {type: string}
        ifTargetVersion: {$ref: "#/components/schemas/Count"}
        storageClass: {type: string}
        contentType: {type: string}
        userMetadata: {type: object, additionalProperties: {type: string}}
        attributes: {$ref: "#/components/schemas/Bytes"}
        versionId: {$ref: "#/components/schemas/VersionId"}
    Patch:
      type: object
      required: [key, attributes]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        attributes: {$ref: "#/components/schemas/Bytes"}
        ifMatch: {type: string}
        ifVersion: {$ref: "#/components/schemas/Count"}
        versionId: {$ref: "#/components/schemas/VersionId"}
    Check:
      type: object
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        ifAbsent: {type: boolean}
        ifExists: {type: boolean}
        ifMatch: {type: string}
        ifVersion: {$ref: "#/components/schemas/Count"}
    BatchOp:
      required: [op]
      properties:
        bucket: {type: string, description: In place of the batch's own}
      oneOf:
        - allOf: [{$ref: "#/components/schemas/Put"}]
          properties: {op: {const: put}}
        - allOf: [{$ref: "#/components/schemas/Delete"}]
          properties: {op: {const: delete}}
        - allOf: [{$ref: "#/components/schemas/Rename"}]
          properties: {op: {const: rename}}
        - allOf: [{$ref: "#/components/schemas/Copy"}]
          properties: {op: {const: copy}}
        - allOf: [{$ref: "#/components/schemas/Patch"}]
          properties: {op: {const: patch}}
        - allOf: [{$ref: "#/components/schemas/Check"}]
          properties: {op: {const: check}}
    Record:
      type: object
      required: [key, size, etag, storageClass, modifiedMs, version]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        size: {$ref: "#/components/schemas/Count"}
        etag: {type: string}
        storageClass: {type: string}
        modifiedMs: {$ref: "#/components/schemas/Count"}
        location: {$ref: "#/components/schemas/Bytes"}
        contentType: {type: string}
        userMetadata: {type: object, additionalProperties: {type: string}}
        attributes: {$ref: "#/components/schemas/Bytes"}
        body: {$ref: "#/components/schemas/Bytes"}
        version: {$ref: "#/components/schemas/Count"}
        uploadId: {type: string}
        partCount: {$ref: "#/components/schemas/Count"}
        versionId: {$ref: "#/components/schemas/VersionId"}
        isLatest: {type: boolean}
        isDeleteMarker: {type: boolean}
        bodyOmitted: {type: boolean, description: This previous record had an inline body}
    UploadName:
      type: object
      required: [key, uploadId]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        uploadId: {type: string}
    NamedPart:
      type: object
      required: [partNumber, etag]
      properties:
        partNumber: {$ref: "#/components/schemas/Count"}
        etag: {type: string}
    Part:
      type: object
      required: [partNumber, offset, size, etag]
      properties:
        partNumber: {$ref: "#/components/schemas/Count"}
        offset: {$ref: "#/components/schemas/Count"}
        size: {$ref: "#/components/schemas/Count"}
        etag: {type: string}
        location: {$ref: "#/components/schemas/Bytes"}
    RecordsOrNulls:
      type: array
      items: {oneOf: [{$ref: "#/components/schemas/Record"}, {type: "null"}]}
    ListedBucket:
      type: object
      required: [name, createdMs]
      properties:
        name: {type: string}
        createdMs: {$ref: "#/components/schemas/Count"}
        complete: {type: boolean}
        proved: {type: boolean}
        id: {$ref: "#/components/schemas/Count"}
        objects: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Total"}
        owner: {type: string}
        quotaBytes: {$ref: "#/components/schemas/Count"}
        quotaObjects: {$ref: "#/components/schemas/Count"}
        countBlobs: {type: boolean}
        versioning: {$ref: "#/components/schemas/Versioning"}
        objectModel: {type: boolean}
    BucketSettings:
      type: object
      properties:
        complete: {type: boolean, description: Whether an object exists exactly when its record does}
        owner: {type: string, description: Empty for none}
        quotaBytes: {$ref: "#/components/schemas/Quota"}
        quotaObjects: {$ref: "#/components/schemas/Quota"}
        countBlobs: {type: boolean, description: It changes only while the bucket is empty}
        versioning: {$ref: "#/components/schemas/Versioning"}
        settings:
          type: object
          description: An empty value removes its name
          additionalProperties: {$ref: "#/components/schemas/Bytes"}
    BucketConfig:
      type: object
      required: [id]
      properties:
        id: {$ref: "#/components/schemas/Count"}
        owner: {type: string}
        quotaBytes: {$ref: "#/components/schemas/Count"}
        quotaObjects: {$ref: "#/components/schemas/Count"}
        countBlobs: {type: boolean}
        versioning: {$ref: "#/components/schemas/Versioning"}
    Quota: {type: integer, format: int64, minimum: -1, description: -1 for none}
    Total: {type: integer, minimum: 0, description: It can pass 64 bits}
    ScannedBucket:
      type: object
      required: [bucket, objects]
      properties:
        bucket: {type: string}
        objects: {type: array, items: {$ref: "#/components/schemas/Record"}}
    Entry:
      type: object
      required: [index, timeMs, changes]
      properties:
        index: {$ref: "#/components/schemas/Count"}
        timeMs: {$ref: "#/components/schemas/Count"}
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
    Change:
      type: object
      required: [kind, bucket]
      properties:
        kind: {enum: [put, delete, create-bucket, update-bucket, delete-bucket, upload, parts-freed, old-version]}
        bucket: {type: string}
        key: {$ref: "#/components/schemas/Key"}
        movedTo: {$ref: "#/components/schemas/Key"}
        by: {type: string}
        before: {$ref: "#/components/schemas/Record"}
        after: {$ref: "#/components/schemas/Record"}
        frees: {type: array, items: {$ref: "#/components/schemas/Bytes"}}
        configBefore: {$ref: "#/components/schemas/BucketConfig"}
        configAfter: {$ref: "#/components/schemas/BucketConfig"}
