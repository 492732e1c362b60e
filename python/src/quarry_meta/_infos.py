"""The dictionaries in which s3fs describes files and directories."""

from collections import defaultdict
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Any

from ._records import Listing, Object

Info = dict[str, Any]
_time = datetime.fromtimestamp  # S3 shows whole seconds.


def of_listed(bucket: str, objects: Iterable[Object]) -> list[Info]:
    start = bucket + "/"
    infos = [{"Key": (name := start + found.key), "LastModified": _time(found.modified_ms // 1000, UTC),
              "ETag": f'"{found.etag}"', "Size": found.size, "StorageClass": found.storage_class,
              "type": "file", "size": found.size, "name": name} for found in objects]
    for info in infos:
        if info["ETag"] == '""':
            del info["ETag"]  # s3fs would send it in If-Match.
    return infos


def of_directory(name: str) -> Info:
    return {"Key": name, "Size": 0, "StorageClass": "DIRECTORY", "type": "directory", "size": 0, "name": name}


def of_listing(bucket: str, listing: Listing) -> list[Info]:
    return (of_listed(bucket, listing.objects)
            + [of_directory(f"{bucket}/{prefix[:-1]}") for prefix in listing.prefixes])


def of_head(bucket: str, found: Object) -> Info | None:
    """None unless the record shows what the store's HEAD would."""
    if found.content_type is None or not (found.etag.isascii() and found.etag.isprintable()):
        return None
    return {"ETag": f'"{found.etag}"', "LastModified": _time(found.modified_ms // 1000, UTC),
            "size": found.size, "name": f"{bucket}/{found.key}", "type": "file",
            "StorageClass": found.storage_class, "VersionId": found.version_id,
            "ContentType": found.content_type}


def by_parent(infos: Iterable[Info]) -> dict[str, list[Info]]:
    children = defaultdict(list)
    for info in infos:
        children[info["name"].rpartition("/")[0]].append(info)
    return children


def directories_above(parents: Iterable[str], root: str) -> list[Info]:
    """These directories and those that hold them, up to `root`, but for the bucket."""
    found: set[str] = set()
    for parent in parents:
        while parent not in found and len(parent) >= len(root) and "/" in parent:
            found.add(parent)
            parent = parent.rpartition("/")[0]
    return [of_directory(name) for name in found]
