"""Reads Quarry's metadata from quarry-meta's listeners. docs/guides/python.md is the guide."""

from ._blocking import Client, Snapshot
from ._client import AsyncClient, AsyncSnapshot
from ._endpoints import Nodes, S3Endpoint
from ._errors import NotServed, QuarryError, SnapshotLost, Unavailable
from ._filesystem import QuarryFileSystem, register
from ._records import Listing, Object, Totals

__all__ = [
    "AsyncClient", "AsyncSnapshot", "Client", "Listing", "Nodes", "NotServed", "Object", "QuarryError",
    "QuarryFileSystem", "S3Endpoint", "Snapshot", "SnapshotLost", "Totals", "Unavailable", "register",
]
