#!/usr/bin/env python3
"""Copies a bucket of any S3 store into the example store's folder, and prints its inventory.

    inventory.py STORE_URL BUCKET FOLDER [EARLIER_INVENTORY] > inventory.jsonl

A store that keeps its blobs in place copies nothing, and lists their locations instead.
With an earlier inventory, the rows also date each change, and mark each key that has gone.
It needs boto3, the store's keys in the AWS variables, and quarry-meta, to ask for the bucket's migration.
Running it again in the same migration copies only what is new.
"""

import base64
import hashlib
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import boto3


def migration_of(bucket):
    """Returns when the bucket's migration began."""
    asked = subprocess.run(["quarry-meta", "migration", "status", bucket, "--json"], stdout=subprocess.PIPE)
    status = json.loads(asked.stdout) if asked.returncode == 0 else {}
    if status.get("state") != "migrating":
        sys.exit(f"found no migration of {bucket}; run 'quarry-meta migration begin {bucket}' first")
    return status.get("sinceMs", 0)


def copy(store, bucket, since_ms, listed, folder):
    """Returns the location of the listed object's bytes, which is never that of other bytes.

    Nor is it that of an earlier migration, whose blobs the collector may be about to free.
    """
    modified = listed["LastModified"].isoformat()
    identity = json.dumps([bucket, since_ms, listed["Key"], listed["ETag"], modified])
    name = "migrated-" + hashlib.sha256(identity.encode()).hexdigest()
    if not (folder / name).exists():
        body = store.get_object(Bucket=bucket, Key=listed["Key"], IfMatch=listed["ETag"])["Body"]
        partial = folder / (name + ".partial")
        with partial.open("wb") as file:
            shutil.copyfileobj(body, file)
            file.flush()
            os.fsync(file.fileno())
        partial.rename(folder / name)
    return base64.b64encode(name.encode()).decode()


def main(url, bucket, root, earlier_file=None):
    since_ms = migration_of(bucket)
    begun_ms = time.time_ns() // 1_000_000
    store = boto3.client("s3", endpoint_url=url)
    folder = Path(root, bucket)
    folder.mkdir(exist_ok=True)
    earlier = {}
    if earlier_file:
        with open(earlier_file, encoding="utf-8") as lines:
            earlier = {row["key"]: row.get("location") for row in map(json.loads, lines) if "key" in row}

    for page in store.get_paginator("list_objects_v2").paginate(Bucket=bucket):
        for listed in page.get("Contents", []):
            try:
                location = copy(store, bucket, since_ms, listed, folder)
            except store.exceptions.ClientError as error:
                if error.response["Error"]["Code"] not in ("NoSuchKey", "PreconditionFailed"):
                    raise
                # The object has just changed, or its data is lost. A cut-over refuses a row with no location.
                print(f"{listed['Key']!r} could not be copied, and needs a later inventory", file=sys.stderr)
                location = None
            row = {"bucket": bucket, "key": listed["Key"], "size": listed["Size"], "etag": listed["ETag"],
                   "modified": listed["LastModified"].isoformat(), "location": location,
                   "storageClass": listed.get("StorageClass", "STANDARD")}
            if earlier.pop(listed["Key"], location) != location:
                row["placedMs"] = begun_ms
            print(json.dumps(row))
    for key in earlier:
        print(json.dumps({"bucket": bucket, "key": key, "isDeleteMarker": True, "modifiedMs": begun_ms}))

    directory = os.open(folder, os.O_RDONLY)
    os.fsync(directory)
    # An empty bucket has only this row. A file with no row at all is refused, since a failed run leaves one.
    print(json.dumps({"bucket": bucket, "createdMs": 0}))


if __name__ == "__main__":
    if len(sys.argv) not in (4, 5):
        sys.exit(__doc__)
    main(*sys.argv[1:])
