#!/usr/bin/env python3
"""Copies a bucket of any S3 store into the example store's folder, and prints its inventory.

    inventory.py STORE_URL BUCKET FOLDER [EARLIER_INVENTORY] > inventory.jsonl

A store that keeps its blobs in place copies nothing, and lists their locations instead.
With an earlier inventory, the rows also date each change, and mark each key that has gone.
It needs boto3, and the store's keys in the AWS variables. Running it again copies only what is new.
"""

import base64
import hashlib
import json
import os
import shutil
import sys
import time
from pathlib import Path

import boto3


def copy(store, bucket, listed, folder):
    """Returns the location of the listed object's bytes, which is never that of other bytes."""
    identity = json.dumps([bucket, listed["Key"], listed["ETag"], listed["LastModified"].isoformat()])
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
    begun_ms = time.time_ns() // 1_000_000
    store = boto3.client("s3", endpoint_url=url)
    folder = Path(root, bucket)
    folder.mkdir(exist_ok=True)
    earlier = {}
    if earlier_file:
        with open(earlier_file, encoding="utf-8") as lines:
            earlier = {row["key"]: row.get("location") for row in map(json.loads, lines)}

    for page in store.get_paginator("list_objects_v2").paginate(Bucket=bucket):
        for listed in page.get("Contents", []):
            try:
                location = copy(store, bucket, listed, folder)
            except store.exceptions.ClientError as error:
                if error.response["Error"]["Code"] not in ("NoSuchKey", "PreconditionFailed"):
                    raise
                # A writer is at work, so this is not the last inventory.
                print(f"{listed['Key']!r} has just changed, and needs a later inventory", file=sys.stderr)
                continue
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


if __name__ == "__main__":
    if len(sys.argv) not in (4, 5):
        sys.exit(__doc__)
    main(*sys.argv[1:])
